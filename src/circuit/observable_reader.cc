#include "circuit/observable_reader.h"

#include <fmt/format.h>

#include <unordered_set>

#include "circuit/pauli_reader.h"
#include "circuit/pauli_sum.h"
#include "circuit/text.h"

namespace paulimesh {
namespace {

PauliSum read_terms(const JsonField& field, uint32_t qubit_count) {
  PauliSum sum;
  sum.reserve(field.check_array(1, kMaxObservableTermCount));
  field.visit_elements([&](const JsonField& term) {
    term.check_object({"pauli", "coefficient"});
    SparsePauli pauli = read_pauli(term.get_member("pauli"), qubit_count);
    const double coefficient = term.get_member("coefficient").get_number();
    sum.push_back({std::move(pauli), coefficient});
  });
  return merge_terms(std::move(sum));
}

Observable read_named_observable(const JsonField& field, uint32_t qubit_count) {
  field.check_object({"name", "terms"});
  std::string name = field.get_member("name").get_name();
  return {std::move(name), read_terms(field.get_member("terms"), qubit_count)};
}

}  // namespace

std::vector<Observable> read_observables(const JsonField& root, uint32_t qubit_count) {
  std::vector<Observable> observables;
  if (root.select_key({"observable", "observables"}) == "observable") {
    observables.emplace_back().terms = read_terms(root.get_member("observable"), qubit_count);
    return observables;
  }
  const JsonField list = root.get_member("observables");
  list.check_array(1, kMaxObservableCount);
  std::unordered_set<std::string> names;
  uint64_t term_count = 0;
  list.visit_elements([&](const JsonField& field) {
    const Observable& observable = observables.emplace_back(read_named_observable(field, qubit_count));
    if (observable.name.empty()) field.get_member("name").throw_unexpected("a name that is not empty");
    if (!names.insert(observable.name).second) {
      field.throw_error(fmt::format("the name {} is repeated", quote_text(observable.name)));
    }
    term_count += observable.terms.size();
    if (term_count > kMaxObservableTermCount) {
      field.throw_error(fmt::format("the observables exceed the limit of {} terms", kMaxObservableTermCount));
    }
  });
  return observables;
}

}  // namespace paulimesh
