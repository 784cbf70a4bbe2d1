#include "circuit/model/term_layering.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "circuit/model/lattice.h"
#include "circuit/model/pauli_sum.h"

namespace paulimesh {
namespace {

// Also checks that the layers hold each string once, and that the strings of a layer commute.
size_t count_layers(const std::vector<SparsePauli>& strings) {
  const auto layers = form_commuting_layers(strings);
  std::set<size_t> indices;
  for (const std::vector<size_t>& layer : layers) {
    std::vector<PauliString> members;
    for (const size_t index : layer) {
      EXPECT_TRUE(indices.insert(index).second);
      const PauliString string(288, strings[index]);
      for (const PauliString& member : members) EXPECT_FALSE(string.anticommutes_with(member));
      members.push_back(string);
    }
  }
  EXPECT_EQ(indices.size(), strings.size());
  return layers.size();
}

TEST(TermLayeringTest, HubbardModelHasFiveLayersInBothModeOrders) {
  for (const bool is_periodic : {false, true}) {
    for (const auto& [site_stride, spin_stride] : {std::pair(1U, 144U), {2U, 1U}}) {
      std::vector<SparsePauli> strings;
      for (const Matching& matching : Lattice{12, 12, is_periodic, is_periodic}.list_nearest_matchings()) {
        for (const Bond& bond : matching) {
          for (const uint32_t offset : {0U, spin_stride}) {
            for (const ObservableTerm& term : make_hopping_operator(bond.first_site * site_stride + offset,
                                                                    bond.second_site * site_stride + offset)) {
              strings.push_back(term.pauli);
            }
          }
        }
      }
      for (uint32_t site = 0; site < 144; ++site) {
        strings.push_back({{site * site_stride, Pauli::kZ}, {site * site_stride + spin_stride, Pauli::kZ}});
      }
      EXPECT_EQ(count_layers(strings), 5);
    }
  }
}

TEST(TermLayeringTest, HeisenbergModelHasOneLayerForEachMatching) {
  std::vector<SparsePauli> strings;
  for (const Matching& matching : Lattice{12, 12}.list_nearest_matchings()) {
    for (const Bond& bond : matching) {
      for (const Pauli pauli : {Pauli::kX, Pauli::kY, Pauli::kZ})
        strings.push_back({{bond.first_site, pauli}, {bond.second_site, pauli}});
    }
  }
  EXPECT_EQ(count_layers(strings), 4);
}

TEST(TermLayeringTest, RandomStringsFormCommutingLayers) {
  std::mt19937 generator(1);
  std::set<SparsePauli> strings;
  while (strings.size() < 500) {
    SparsePauli string;
    for (uint32_t qubit = generator() % 4; qubit < 8; qubit += 1 + generator() % 3)
      string.push_back({qubit, static_cast<Pauli>(1 + generator() % 3)});
    strings.insert(string);
  }
  EXPECT_LT(count_layers({strings.begin(), strings.end()}), 250);
}

}  // namespace
}  // namespace paulimesh
