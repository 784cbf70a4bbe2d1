#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string_view>

#include "base/buffer.h"
#include "engine/state/pauli_term_visitor.h"
#include "job/term_formatter.h"

namespace paulimesh {

using ExportSink = std::function<void(std::string_view bytes)>;
// Passes all terms of an operator to `visitor`. It may be called twice.
using OperatorScan = std::function<void(const PauliTermVisitor& visitor)>;

struct ExportOptions {
  OperatorFormat format = OperatorFormat::kJson;
  uint32_t qubit_count = 0;
  std::optional<uint64_t> largest_count{};  // Only this many terms are written, by descending magnitude.
  uint32_t thread_count = 1;                // With several, the sink is called from any of them, one at a time.
  Reservation* largest_terms = nullptr;     // If set, it is charged with their memory; see run_with_heap_meter.
  std::function<void()> report_scan{};      // If set, it is called regularly during a scan that writes nothing.
};

// Streams an operator. After an exception the output is incomplete in a way that its format's readers reject.
void write_operator(const OperatorScan& scan_terms, const ExportOptions& options, const ExportSink& sink);

}  // namespace paulimesh
