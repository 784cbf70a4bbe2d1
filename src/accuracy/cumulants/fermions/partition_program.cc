#include "accuracy/cumulants/fermions/partition_program.h"

#include <algorithm>
#include <bit>
#include <optional>
#include <span>
#include <stdexcept>
#include <tuple>
#include <utility>

namespace paulimesh::cumulants::fermions {
namespace {

// Expands the moment of each subsequence by the block of one of its modes. Subsequences are masks of positions.
class PartitionCompiler {
 public:
  explicit PartitionCompiler(std::vector<uint64_t> charges)
      : charges_(std::move(charges)),
        cumulant_nodes_(size_t{1} << std::min(charges_.size() + 3, kMaxPositionCount)),
        moment_nodes_(cumulant_nodes_.size()) {
    moment_nodes_[0] = kOneNode;
  }

  void add_position(uint64_t charge) { charges_.push_back(charge); }

  // `mask` has the charge 0. The last position is expanded first, so added modes leave subsequences of the string.
  uint32_t add_moment(uint32_t mask) {
    if (moment_nodes_[mask] != 0) return moment_nodes_[mask];
    if (std::popcount(mask) == 2) return moment_nodes_[mask] = add_cumulant(mask);
    Node sum{.kind = NodeKind::kSum, .mask = mask};
    visit_last_blocks(mask, [&](uint32_t block) { add_product(add_cumulant(block), block, sum); });
    return moment_nodes_[mask] = add_node(std::move(sum));
  }

  // Branches share the moments of the subsequences.
  void add_hop_sum(uint32_t mask) {
    add_moment(mask);
    const bool has_branches = static_cast<size_t>(std::popcount(mask)) < kMaxEvaluatedLength;
    for (uint32_t subset = mask; has_branches && subset != 0; subset = (subset - 1) & mask) {
      if (std::popcount(subset) % 2 == 0 && is_neutral(subset)) add_moment(subset);
    }
    Node sum{.kind = NodeKind::kHopSum, .mask = mask};
    for (uint32_t prefix = mask; prefix != 0; prefix /= 2) {
      visit_last_blocks(prefix, [&](uint32_t block) {
        add_cumulant(block);
        add_product(add_node({.kind = NodeKind::kBlockHopSum, .mask = block}), block, sum);
      });
    }
    add_node(std::move(sum));
  }

  // Returns the program for the nodes that were added since the previous call.
  PartitionProgram emit_program() {
    std::vector<Node*> order;
    for (Node& node : std::span(nodes_).subspan(emitted_count_)) order.push_back(&node);
    std::ranges::sort(order, {}, &Node::mask);
    for (Node* node : order) find_partner(*node);
    std::ranges::sort(order, {}, [](const Node* node) {
      const uint32_t first_mask = node->partner != nullptr ? std::min(node->mask, node->partner->mask) : node->mask;
      return std::tuple(node->kind, std::popcount(node->mask), node->get_step_count(), node->partner != nullptr,
                        first_mask, node->mask);
    });
    emitted_count_ = nodes_.size();
    PartitionProgram program;
    program.first_slot = slot_count_;
    for (Node* node : order) node->slot = std::exchange(slot_count_, slot_count_ + (node->has_negative() ? 2 : 1));
    program.result_slot = order.back()->slot;
    program.end_slot = slot_count_;
    if (slot_count_ * PartitionProgram::kSlotScale > UINT16_MAX) throw std::logic_error("a program has too many slots");
    for (const Node* node : order) {
      if (node->kind == NodeKind::kCumulant) emit_block(node->mask, program);
      if (node->kind >= NodeKind::kSum) emit_sum(*node, program);
    }
    program.operands.shrink_to_fit();
    program.quartet_count = static_cast<uint32_t>(program.quartets.size());
    program.quartets.resize(program.quartet_count + kKeyPadding);
    program.quartet_masks.resize(program.quartets.size());
    return program;
  }

  [[nodiscard]] uint32_t get_moment_slot(uint32_t mask) const { return nodes_[moment_nodes_[mask]].slot; }

 private:
  enum class NodeKind : uint8_t { kCumulant, kBlockHopSum, kSum, kHopSum };
  struct Product {
    std::array<uint32_t, 2> nodes;
    bool negates_first = false;
  };
  // The two factors of a product, each as twice its node, plus 1 for the node's negative.
  using Factors = std::array<uint32_t, 2>;
  struct Node {
    NodeKind kind = NodeKind::kCumulant;
    uint32_t mask = 0;
    uint32_t slot = 0;
    std::array<std::vector<Product>, 2> products{};  // The added ones, and the subtracted ones.
    const Node* partner = nullptr;  // The sum with which it shares factors. Valid only in its own emit_program.

    // `index` is twice the step, plus 1 for its subtracted product. An absent product has the factors 0.
    [[nodiscard]] Factors get_factors(size_t index) const {
      if (index / 2 >= products[index % 2].size()) return {};
      const Product& product = products[index % 2][index / 2];
      return {2 * product.nodes[0] + (product.negates_first ? 1 : 0), 2 * product.nodes[1]};
    }
    // The next slot then has the negative value.
    [[nodiscard]] bool has_negative() const { return kind < NodeKind::kSum && std::popcount(mask) <= 2; }
    [[nodiscard]] uint32_t get_step_count() const {
      return std::max({size_t{1}, products[0].size(), products[1].size()});
    }
  };
  static constexpr uint32_t kOneNode = 1;

  [[nodiscard]] bool is_neutral(uint32_t mask) const {
    uint64_t charge = 0;
    for (; mask != 0; mask &= mask - 1) charge ^= charges_[std::countr_zero(mask)];
    return charge == 0;
  }

  // Visits the blocks with the charge 0 that have the last position of `mask`.
  template <typename Visitor>
  void visit_last_blocks(uint32_t mask, const Visitor& visit) const {
    const uint32_t last = std::bit_floor(mask);
    for (uint32_t first = mask ^ last; first != 0; first &= first - 1) {
      const uint32_t pair = last | (first & -first);
      if (is_neutral(pair)) visit(pair);
      for (uint32_t second = first & (first - 1); second != 0; second &= second - 1) {
        for (uint32_t third = second & (second - 1); third != 0; third &= third - 1) {
          const uint32_t quartet = pair | (second & -second) | (third & -third);
          if (is_neutral(quartet)) visit(quartet);
        }
      }
    }
  }

  // A step has one added and one subtracted product. So products change sides until those are equally long.
  void balance_products(Node& sum) const {
    const size_t longer_side = sum.products[0].size() > sum.products[1].size() ? 0 : 1;
    std::vector<Product>& longer = sum.products[longer_side];
    std::vector<Product>& shorter = sum.products[1 - longer_side];
    for (size_t index = longer.size(); index-- > 0 && longer.size() > shorter.size() + 1;) {
      auto [first, second] = longer[index].nodes;
      if (!nodes_[first].has_negative()) std::swap(first, second);
      if (!nodes_[first].has_negative()) continue;
      shorter.push_back({{first, second}, true});
      longer.erase(longer.begin() + static_cast<ptrdiff_t>(index));
    }
  }

  uint32_t add_node(Node node) {
    balance_products(node);
    nodes_.push_back(std::move(node));
    return static_cast<uint32_t>(nodes_.size() - 1);
  }

  uint32_t add_cumulant(uint32_t block) {
    if (cumulant_nodes_[block] == 0) cumulant_nodes_[block] = add_node({.mask = block});
    return cumulant_nodes_[block];
  }

  // Adds `factor` times the moment of the positions of `sum` outside `block`.
  void add_product(uint32_t factor, uint32_t block, Node& sum) {
    const uint32_t rest = sum.mask ^ block;
    int exchange_count = 0;
    for (; block != 0; block &= block - 1) exchange_count += std::popcount(rest & ((block & -block) - 1));
    const uint32_t moment = add_moment(rest);
    sum.products[exchange_count % 2].push_back({{factor, moment}});
  }

  static void emit_block(uint32_t mask, PartitionProgram& program) {
    std::vector<uint8_t> positions;
    for (uint32_t rest = mask; rest != 0; rest &= rest - 1)
      positions.push_back(static_cast<uint8_t>(std::countr_zero(rest)));
    if (positions.size() == 2) return program.pairs.push_back({positions[0], positions[1]});
    const auto get_pair = [&](size_t first) {
      return static_cast<uint16_t>(get_position_pair(positions[first], positions[first + 1]) *
                                   PartitionProgram::kSlotScale);
    };
    program.quartets.push_back({get_pair(0), get_pair(2)});
    program.quartet_masks.push_back(static_cast<uint16_t>(mask));
  }

  // Returns the common factor of two products and their other factors, if they have one.
  static std::optional<std::array<uint32_t, 3>> share_factor(Factors first, Factors second) {
    for (size_t index = 0; index < 4; ++index) {
      if (first[index / 2] == second[index % 2])
        return std::array{first[index / 2], first[1 - index / 2], second[1 - index % 2]};
    }
    return std::nullopt;
  }

  // If a position of a subsequence is replaced by one of equal charge and rank, then each product keeps either its
  // block or its moment. Partners save a quarter of the loads, which limit the kernel.
  void find_partner(Node& sum) {
    if (sum.kind != NodeKind::kSum) return;
    for (uint32_t rest = sum.mask; rest != 0 && sum.partner == nullptr; rest &= rest - 1) {
      const uint32_t position_bit = rest & -rest;
      for (uint32_t bit = 2 * position_bit; bit < moment_nodes_.size() && (sum.mask & bit) == 0; bit *= 2) {
        const uint32_t other_index = moment_nodes_[sum.mask ^ position_bit ^ bit];
        Node& other = nodes_[other_index];
        if (other_index < emitted_count_ || other.partner != nullptr || other.get_step_count() != sum.get_step_count())
          continue;
        bool shares_factors = true;
        for (size_t index = 0; shares_factors && index < size_t{2} * sum.get_step_count(); ++index)
          shares_factors = share_factor(sum.get_factors(index), other.get_factors(index)).has_value();
        if (!shares_factors) continue;
        sum.partner = &other;
        other.partner = &sum;
        break;
      }
    }
  }

  void emit_sum(const Node& sum, PartitionProgram& program) const {
    const auto step_count = static_cast<uint16_t>(sum.get_step_count());
    const bool has_partner = sum.partner != nullptr;
    if (program.runs.empty() || program.runs.back().step_count != step_count ||
        program.runs.back().has_shared_factors != has_partner)
      program.runs.push_back({0, step_count, has_partner});
    ++program.runs.back().sum_count;
    if (has_partner && sum.partner->mask < sum.mask) return;
    const auto emit_factors = [&](std::span<const uint32_t> factors) {
      for (const uint32_t factor : factors)
        program.operands.push_back((nodes_[factor / 2].slot + factor % 2) * PartitionProgram::kSlotScale);
    };
    for (size_t index = 0; index < size_t{2} * step_count; ++index) {
      if (!has_partner) {
        emit_factors(sum.get_factors(index));
      } else if (const auto factors = share_factor(sum.get_factors(index), sum.partner->get_factors(index))) {
        emit_factors(*factors);
      }
    }
  }

  std::vector<uint64_t> charges_;  // By position.
  std::vector<Node> nodes_{{.slot = 0}, {.slot = 1}};
  std::vector<uint32_t> cumulant_nodes_;  // By mask; 0 if there is none.
  std::vector<uint32_t> moment_nodes_;
  size_t emitted_count_ = nodes_.size();
  uint32_t slot_count_ = PartitionProgram::kConstants.size();
};

PartitionProgram compile_partitions(const ProgramShape& shape, std::span<const uint64_t> class_charges) {
  std::vector<uint64_t> charges;
  for (size_t index = 0; index < kModeClassCount; ++index)
    charges.insert(charges.end(), shape.class_counts[index], class_charges[index]);
  const size_t length = charges.size();
  const uint32_t mask = (1U << length) - 1;
  PartitionCompiler compiler(std::move(charges));
  if (shape.result == ProgramShape::Result::kMoment) {
    compiler.add_moment(mask);
    return compiler.emit_program();
  }
  compiler.add_hop_sum(mask);
  PartitionProgram program = compiler.emit_program();
  program.moment_slot = compiler.get_moment_slot(mask);
  if (shape.result == ProgramShape::Result::kHopSum) return program;
  for (size_t index = 0; index < 3; ++index) compiler.add_position(class_charges[shape.added_classes >> 2 * index & 3]);
  compiler.add_moment((mask ^ 1U << shape.omitted_position) | 7U << length);
  return compiler.emit_program();
}

}  // namespace

const PartitionProgram& PartitionProgramCache::get_program(const ProgramShape& shape) {
  {
    const std::scoped_lock lock(mutex_);
    if (const auto entry = programs_.find(shape); entry != programs_.end()) return entry->second;
  }
  PartitionProgram program = compile_partitions(shape, class_charges_);
  const auto get_byte_count = [](const auto& list) { return list.capacity() * sizeof(list[0]); };
  const std::scoped_lock lock(mutex_);
  if (!programs_.contains(shape)) {
    reservation_.set_bytes(reservation_.get_bytes() + sizeof(program) + get_byte_count(program.pairs) +
                           get_byte_count(program.quartets) + get_byte_count(program.quartet_masks) +
                           get_byte_count(program.operands) + get_byte_count(program.runs));
  }
  return programs_.try_emplace(shape, std::move(program)).first->second;
}

}  // namespace paulimesh::cumulants::fermions
