#include "engine/correlators/amplitude_table.h"

#include <algorithm>
#include <cstring>
#include <string>

namespace paulimesh {
namespace {

constexpr size_t kAmplitudeShardCount = 64;
constexpr size_t kPendingAmplitudeCount = 32;  // A thread locks a shard once for this many records.
constexpr size_t kMinAmplitudeSlotCount = 64;

uint64_t hash_amplitude_words(const uint64_t* words, size_t word_count) {
  uint64_t hash = 0;
  for (size_t word = 0; word < word_count; ++word) hash = std::rotl(hash * 0x9e3779b97f4a7c15, 32) + words[word];
  return mix_bits(hash);
}

}  // namespace

AmplitudeTable::AmplitudeTable(ExecutionContext& context, size_t mask_word_count, size_t group_word_count)
    : context_(context),
      mask_word_count_(mask_word_count),
      group_word_count_(group_word_count),
      record_word_count_(mask_word_count + 3) {
  while (shards_.size() < kAmplitudeShardCount) shards_.emplace_back(context.budget);
  while (pending_.size() < kAmplitudeShardCount * context.pool.get_thread_count())
    pending_.push_back({Buffer<uint64_t>(context.budget)});
}

// The lowest bits select the shard, and the highest ones the worker.
uint64_t AmplitudeTable::hash_mask(const uint64_t* mask) const { return hash_amplitude_words(mask, group_word_count_); }

uint64_t AmplitudeTable::hash_key(const uint64_t* record) const {
  return mix_bits(hash_amplitude_words(record, mask_word_count_) + record[mask_word_count_]);
}

uint32_t& AmplitudeTable::find_slot(Shard& shard, const uint64_t* record, uint64_t key_hash) const {
  for (uint64_t position = key_hash;; ++position) {
    uint32_t& slot = shard.slots[position & (shard.slots.size() - 1)];
    if (slot == 0) return slot;
    const uint64_t* other = &shard.records[(slot - 1) * record_word_count_];
    uint64_t difference = 0;
    for (size_t word = 0; word <= mask_word_count_; ++word) difference |= record[word] ^ other[word];
    if (difference == 0) return slot;
  }
}

void AmplitudeTable::merge_records(Shard& shard, std::span<const uint64_t> records) const {
  const std::scoped_lock lock(shard.mutex);
  auto record_count = static_cast<uint32_t>(shard.records.size() / record_word_count_);
  if (const size_t slot_count = 2 * (record_count + records.size() / record_word_count_);
      slot_count > shard.slots.size()) {
    shard.slots.assign_zeros(std::bit_ceil(std::max(slot_count, kMinAmplitudeSlotCount)));
    for (uint32_t index = 0; index < record_count; ++index) {
      const uint64_t* record = &shard.records[index * record_word_count_];
      find_slot(shard, record, hash_key(record)) = index + 1;
    }
  }
  // A lookup has two cache misses, which the records of a batch overlap.
  std::array<uint64_t, kPendingAmplitudeCount> hashes{};
  const size_t batch_size = records.size() / record_word_count_;
  for (size_t index = 0; index < batch_size; ++index) {
    hashes.at(index) = hash_key(&records[index * record_word_count_]);
    __builtin_prefetch(&shard.slots[hashes[index] & (shard.slots.size() - 1)]);
  }
  for (const uint64_t hash : std::span(hashes).first(batch_size)) {
    if (const uint32_t slot = shard.slots[hash & (shard.slots.size() - 1)]; slot != 0)
      __builtin_prefetch(&shard.records[(slot - 1) * record_word_count_]);
  }
  for (size_t index = 0; index < batch_size; ++index) {
    const uint64_t* record = &records[index * record_word_count_];
    uint32_t& slot = find_slot(shard, record, hashes[index]);
    if (slot == 0) {
      shard.records.set_end(std::copy_n(record, record_word_count_, shard.records.reserve_tail(record_word_count_)));
      slot = ++record_count;
      continue;
    }
    for (size_t word = mask_word_count_ + 1; word < record_word_count_; ++word)
      shard.records[(slot - 1) * record_word_count_ + word] += record[word];
  }
}

void AmplitudeTable::add_amplitude(const uint64_t* mask, uint32_t factor, FixedAmplitude amplitude,
                                   uint32_t thread_index) {
  if (amplitude == FixedAmplitude{}) return;
  const size_t shard_index = hash_mask(mask) % kAmplitudeShardCount;
  Buffer<uint64_t>& pending = pending_[thread_index * kAmplitudeShardCount + shard_index].words;
  uint64_t* end = std::copy_n(mask, mask_word_count_, pending.reserve_tail(record_word_count_));
  *end = factor;
  pending.set_end(std::ranges::copy(amplitude, end + 1).out);
  if (pending.size() < kPendingAmplitudeCount * record_word_count_) return;
  merge_records(shards_[shard_index], pending);
  pending.clear();
}

void AmplitudeTable::flush_pending_records() {
  context_.pool.run_tasks(kAmplitudeShardCount, [&](size_t shard_index, uint32_t /*thread_index*/) {
    for (size_t index = shard_index; index < pending_.size(); index += kAmplitudeShardCount) {
      merge_records(shards_[shard_index], pending_[index].words);
      pending_[index].words.release_memory();
    }
  });
}

void AmplitudeTable::send_to_owners() {
  const uint32_t worker_count = context_.workers.get_size();
  const size_t record_bytes = record_word_count_ * sizeof(uint64_t);
  std::vector<std::string> messages(worker_count);
  Reservation reservation(context_.budget);
  for (Shard& shard : shards_) {
    reservation.set_bytes(reservation.get_bytes() + 2 * shard.records.size() * sizeof(uint64_t));
    for (size_t offset = 0; offset < shard.records.size(); offset += record_word_count_) {
      const uint64_t* record = &shard.records[offset];
      messages[(hash_mask(record) >> 32) * worker_count >> 32].append(reinterpret_cast<const char*>(record),
                                                                      record_bytes);
    }
    shard.records.release_memory();
    shard.slots.release_memory();
  }
  uint32_t maximum = 0;
  context_.workers.exchange_messages(messages, maximum);
  uint64_t received_bytes = 0;
  for (const std::string& message : messages) received_bytes += message.size();
  reservation.set_bytes(received_bytes);
  context_.pool.run_tasks(worker_count, [&](size_t rank, uint32_t thread_index) {
    const std::string message = std::move(messages[rank]);
    std::vector<uint64_t> record(record_word_count_);
    for (size_t offset = 0; offset + record_bytes <= message.size(); offset += record_bytes) {
      std::memcpy(record.data(), &message[offset], record_bytes);
      add_amplitude(record.data(), static_cast<uint32_t>(record[mask_word_count_]),
                    {record[mask_word_count_ + 1], record[mask_word_count_ + 2]}, thread_index);
    }
  });
  flush_pending_records();
}

void AmplitudeTable::visit_shard(Shard& shard, const MaskVisitor& visit_mask, uint32_t thread_index) const {
  const auto get_mask = [&](uint32_t slot) {
    return std::span<const uint64_t>(&shard.records[(slot - 1) * record_word_count_], mask_word_count_);
  };
  const std::span slots(shard.slots.begin(), std::remove(shard.slots.begin(), shard.slots.end(), 0));
  std::ranges::sort(slots, std::ranges::lexicographical_compare, get_mask);
  std::vector<Amplitude> amplitudes;
  for (size_t index = 0; index < slots.size(); ++index) {
    const std::span mask = get_mask(slots[index]);
    const uint64_t* fields = mask.data() + mask_word_count_;
    if (fields[1] != 0 || fields[2] != 0)
      amplitudes.push_back(
          {static_cast<uint32_t>(fields[0]), {convert_to_double(fields[1]), convert_to_double(fields[2])}});
    if (amplitudes.empty() || (index + 1 < slots.size() && std::ranges::equal(mask, get_mask(slots[index + 1]))))
      continue;
    visit_mask(mask, amplitudes, thread_index);
    amplitudes.clear();
  }
}

void AmplitudeTable::visit_masks(const MaskVisitor& visit_mask) {
  flush_pending_records();
  if (context_.workers.get_size() > 1) send_to_owners();
  context_.pool.run_tasks(kAmplitudeShardCount, [&](size_t shard_index, uint32_t thread_index) {
    visit_shard(shards_[shard_index], visit_mask, thread_index);
  });
}

}  // namespace paulimesh
