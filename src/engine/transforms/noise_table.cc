#include "engine/transforms/noise_table.h"

#include <algorithm>
#include <cmath>
#include <iterator>
#include <set>

namespace paulimesh {
namespace {

// These limits decide how factors are rounded and where branches are merged, so they belong to kArithmeticVersion.
constexpr size_t kMaxFieldBitCount = 8;
constexpr size_t kMaxWordCount = 32;  // A pass ends with the channel that reaches this number.

// Independent strings that span some errors of a Pauli channel, and each such error as a subset of them.
struct ErrorSpan {
  std::vector<ModeList> strings;  // None contains the last mode of an earlier one.
  std::vector<std::pair<uint32_t, double>> errors;

  // Returns false if the error would need a string too many.
  bool add_error(const CompiledPauliChannel::Error& error) {
    ModeList remainder = error.modes;
    ModeList difference;
    uint32_t subset = 0;
    for (size_t index = 0; index < strings.size(); ++index) {
      if (!std::ranges::binary_search(remainder, strings[index].back())) continue;
      difference.clear();
      std::ranges::set_symmetric_difference(remainder, strings[index], std::back_inserter(difference));
      remainder.swap(difference);
      subset |= 1U << index;
    }
    if (!remainder.empty()) {
      if (strings.size() == kMaxFieldBitCount) return false;
      subset |= 1U << strings.size();
      strings.push_back(std::move(remainder));
    }
    errors.emplace_back(subset, error.probability);
    return true;
  }

  [[nodiscard]] double sum_anticommuting_probabilities(uint32_t field_value) const {
    double sum = 0;
    for (const auto& [subset, probability] : errors)
      sum += __builtin_parity(subset & field_value) != 0 ? probability : 0;
    return sum;
  }
};

class NoiseTableBuilder {
 public:
  [[nodiscard]] size_t get_word_count() const { return table_.field_of_bit.size(); }

  void add_channel(const CompiledPauliChannel& channel) {
    std::vector<ErrorSpan> spans(1);
    for (const CompiledPauliChannel::Error& error : channel.errors) {
      if (!spans.back().add_error(error)) spans.emplace_back().add_error(error);
    }
    const bool is_split = spans.size() > 1;
    for (ErrorSpan& span : spans) {
      const uint32_t value_count = 1U << span.strings.size();
      add_field(std::move(span.strings)).split_channel = is_split ? &channel : nullptr;
      for (uint32_t value = 0; value < value_count; ++value) {
        const double probability = span.sum_anticommuting_probabilities(value);
        table_.values.push_back(is_split ? probability : 1 - 2 * probability);
      }
    }
  }

  void add_channel(const CompiledDamping& damping) {
    add_field({damping.x_modes, damping.z_modes}).damping = &damping;
    const double xy_factor = std::sqrt(1 - damping.gamma);
    table_.values.insert(table_.values.end(), {1, 1 - damping.gamma, xy_factor, xy_factor});
    table_.max_gamma = std::max(table_.max_gamma, damping.gamma);
  }

  NoiseTable finish_table(size_t channel_count, const KeyFormat& format, Algebra algebra) {
    const uint32_t stride = choose_stride(static_cast<uint32_t>(get_word_count()));
    std::vector<uint64_t> rows(size_t{format.get_mode_count()} * stride);
    for (size_t bit = 0; bit < strings_.size(); ++bit) {
      visit_anticommuting_modes(strings_[bit], algebra, format.get_mode_count(),
                                [&](size_t mode) { rows[mode * stride + bit / 64] |= uint64_t{1} << (bit % 64); });
    }
    for (NoiseField& field : table_.fields) {
      if (field.damping == nullptr) continue;
      field.first_z_mask_word = static_cast<uint32_t>(table_.z_masks.size());
      for (size_t word = 0; word < get_word_count(); ++word) {
        uint64_t& mask = table_.z_masks.emplace_back();
        for (const size_t mode : field.damping->z_modes) mask ^= rows[mode * stride + word];
      }
    }
    table_.masks = LinearTable<uint64_t>(format, rows, stride);
    if (std::ranges::none_of(table_.fields, &NoiseField::split_channel)) build_byte_effects();
    table_.channel_count = channel_count;
    return std::move(table_);
  }

 private:
  NoiseField& add_field(std::vector<ModeList> strings) {
    if (strings_.size() % 8 + strings.size() > 8) strings_.resize((strings_.size() + 7) / 8 * 8);
    if (strings_.size() == 64 * get_word_count()) table_.field_of_bit.emplace_back();
    NoiseField field{.shift = static_cast<uint32_t>(strings_.size() % 64),
                     .first_value = static_cast<uint32_t>(table_.values.size())};
    for (ModeList& modes : strings) {
      field.bits |= uint64_t{1} << (strings_.size() % 64);
      table_.field_of_bit.back()[strings_.size() % 64] = static_cast<uint32_t>(table_.fields.size());
      strings_.push_back(std::move(modes));
    }
    return table_.fields.emplace_back(field);
  }

  // Each field multiplies the number of entries of its byte by the number of its own values.
  void build_byte_effects() {
    table_.byte_effects.assign(8 * get_word_count(), {ByteEffect()});
    for (size_t bit = 0; bit < strings_.size(); ++bit) {
      const NoiseField& field = table_.fields[table_.field_of_bit[bit / 64][bit % 64]];
      if (strings_[bit].empty() || field.shift != bit % 64) continue;
      std::vector<ByteEffect>& effects = table_.byte_effects[bit / 8];
      const size_t earlier_count = effects.size();
      for (uint64_t value = 1; value <= field.bits >> field.shift; ++value) {
        for (size_t earlier = 0; earlier < earlier_count; ++earlier) {
          ByteEffect effect = effects[earlier];
          if (field.damping != nullptr && value == kDampedZValue) {
            const double branch = field.damping->gamma * effect.factor;
            effect.branch_norm += branch * branch;
            ++effect.branch_count;
          }
          effect.factor *= table_.values[field.first_value + value];
          effects.push_back(effect);
        }
      }
    }
  }

  NoiseTable table_;
  std::vector<ModeList> strings_;  // By mask bit; empty for the padding at the end of a byte.
};

}  // namespace

NoiseTable build_noise_table(std::span<const NoiseChannel> channels, std::optional<size_t> max_damping_count,
                             const KeyFormat& format, Algebra algebra) {
  NoiseTableBuilder builder;
  size_t channel_count = 0;
  std::set<ModeList> damped_strings;
  while (channel_count < channels.size() && (!max_damping_count || (damped_strings.size() < *max_damping_count &&
                                                                    builder.get_word_count() < kMaxWordCount))) {
    const NoiseChannel& channel = channels[channel_count];
    const auto* damping = std::get_if<CompiledDamping>(&channel);
    if (damping != nullptr && !damped_strings.insert(damping->z_modes).second) break;
    ++channel_count;
    std::visit([&](const auto& alternative) { builder.add_channel(alternative); }, channel);
  }
  return builder.finish_table(channel_count, format, algebra);
}

}  // namespace paulimesh
