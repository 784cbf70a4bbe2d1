#include "engine/matrix/term_list.h"

#include <map>

#include "engine/state/run_errors.h"

namespace paulimesh::matrix {

TermList make_term_list(const MatrixContext& context, std::span<const std::pair<ModeList, Value>> terms) {
  OrbitAnalyzer analyzer(context.hasher);
  std::map<ModeList, std::pair<Value, uint32_t>> orbits;
  size_t mode_count = 0;
  for (const auto& [modes, value] : terms) {
    const SignedString representative = analyzer.find_representative(modes);
    ModeList key(representative.modes.begin(), representative.modes.end());
    if (orbits.contains(key)) continue;
    const std::optional<uint32_t> orbit_size = analyzer.compute_orbit_size(key);
    if (!orbit_size) throw AccountingError("two images of a string have equal hashes; set \"symmetry\" to false");
    if (*orbit_size == 0) continue;
    mode_count += key.size();
    orbits.emplace(std::move(key), std::pair(representative.is_negative ? -value : value, *orbit_size));
  }
  TermList list(context.budget, orbits.size(), mode_count);
  size_t index = 0;
  for (const auto& [modes, term] : orbits) {
    std::ranges::copy(modes, list.key_modes.data() + list.key_offsets[index]);
    list.key_offsets[index + 1] = list.key_offsets[index] + modes.size();
    list.values[index] = term.first;
    list.orbit_sizes[index++] = term.second;
  }
  return list;
}

}  // namespace paulimesh::matrix
