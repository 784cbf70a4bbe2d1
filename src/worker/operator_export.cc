#include "worker/operator_export.h"

#include <set>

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
  // The identity and the conserved terms belong to the state and the program, so the Propagation of every slice has
  // them.
  std::set<SparsePauli> common_strings;
  const auto visit_slices = [&](const std::vector<FileSlice>& slices) {
    MemoryBudget budget;
    Propagation propagation(program, {}, budget);
    propagation.restore_state(state);
    import_slices(propagation, fetcher, slices);
    propagation.visit_terms([&](const SparsePauli& pauli, double coefficient) {
      if (slices.empty()) common_strings.insert(pauli);
      if (slices.empty() || !common_strings.contains(pauli)) visit_term(pauli, coefficient);
    });
  };
  visit_slices({});
  // Each slice is read completely before its terms are visited, so a slow consumer holds no connection open.
  for (const FileLocation& location : checkpoint.term_files) {
    for (uint64_t offset = 0; offset < location.file.size; offset += kSliceSize)
      visit_slices({{location, offset, offset + kSliceSize}});
  }
}

}  // namespace paulimesh
