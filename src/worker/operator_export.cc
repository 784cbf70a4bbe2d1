#include "worker/operator_export.h"

#include "engine/propagation.h"
#include "worker/slice_import.h"

namespace paulimesh {
namespace {

constexpr uint64_t kSliceSize = 16 << 20;

}  // namespace

void visit_saved_terms(const TlsContext* tls, const std::shared_ptr<const Program>& program,
                       const CheckpointSource& checkpoint,
                       const std::function<void(const SparsePauli& pauli, double coefficient)>& visit_term) {
  const FileFetcher fetcher{.tls = tls};
  const std::string state = fetcher.read_content(checkpoint.state_file);
  bool is_first_slice = true;
  // Each slice is read completely before its terms are visited, so a slow consumer holds no connection open.
  for (const FileLocation& location : checkpoint.term_files) {
    for (uint64_t offset = 0; offset < location.file.size; offset += kSliceSize) {
      MemoryBudget budget;
      Propagation propagation(program, {}, budget);
      propagation.restore_state(state);
      import_slices(propagation, fetcher, {{location, offset, offset + kSliceSize}});
      propagation.visit_terms([&](const SparsePauli& pauli, double coefficient) {
        // The identity term is part of the state, which every slice restores.
        if (is_first_slice || !pauli.empty()) visit_term(pauli, coefficient);
      });
      is_first_slice = false;
    }
  }
}

}  // namespace paulimesh
