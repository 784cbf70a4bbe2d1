#include "engine/correlators/correlator_pass.h"

namespace paulimesh {

CorrelatorPass::CorrelatorPass(const StepContext& context, const TermSet& terms)
    : context_(context), terms_(terms), threads_(context.terms.context.pool.get_thread_count()) {}

StringMapper& CorrelatorPass::get_mapper(uint32_t thread_index) {
  std::optional<StringMapper>& mapper = threads_[thread_index].mapper;
  return mapper ? *mapper : mapper.emplace(*context_.terms.orbits);
}

uint32_t CorrelatorPass::count_stabilizers(const Term& term) {
  if (term.element_count == 1) return 1;
  const OrbitCode code = get_mapper(term.thread_index).find_orbit_code(term.modes);
  return code == 0 ? 1 : static_cast<uint32_t>(term.element_count / context_.terms.orbits->get_orbit_size(code));
}

SignedString CorrelatorPass::map_term(const Term& term, uint32_t element) {
  if (element == 0) return {term.modes};
  return get_mapper(term.thread_index).map_string(static_cast<ElementIndex>(element), term.modes);
}

std::vector<Buffer<WideFixedPoint>> CorrelatorPass::make_thread_sums(size_t count) const {
  std::vector<Buffer<WideFixedPoint>> thread_sums;
  thread_sums.reserve(threads_.size());
  while (thread_sums.size() < threads_.size()) thread_sums.emplace_back(get_execution().budget).assign_zeros(count);
  return thread_sums;
}

std::vector<double> CorrelatorPass::sum_values(std::span<const Buffer<WideFixedPoint>> thread_sums) const {
  std::vector<double> values(thread_sums.front().size());
  std::vector<uint64_t> words(kWideWordCount * values.size());
  for (size_t index = 0; index < values.size(); ++index) {
    WideFixedPoint sum = 0;
    for (const Buffer<WideFixedPoint>& sums : thread_sums) sum += sums[index];
    split_into_words(sum, &words[kWideWordCount * index]);
  }
  get_execution().workers.sum_words(words);
  for (size_t index = 0; index < values.size(); ++index)
    values[index] = convert_to_double(join_words(&words[kWideWordCount * index]));
  return values;
}

}  // namespace paulimesh
