#include "engine/groups/shard_batch.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "engine/groups/shard_assembler.h"
#include "engine/support/bytes.h"

namespace paulimesh {
namespace {

// The first phase has two kinds of sections for each shard.
uint32_t get_request_topic(uint32_t shard) { return 2 * shard; }
uint32_t get_pair_topic(uint32_t shard) { return 2 * shard + 1; }

void append_flags(std::string& output, std::span<const uint8_t> flags) {
  for (size_t index = 0; index < flags.size(); ++index) {
    if (index % 8 == 0) output += '\0';
    output.back() = static_cast<char>(output.back() | flags[index] << index % 8);
  }
}

void read_flags(std::string_view input, std::span<uint8_t> flags) {
  for (size_t index = 0; index < flags.size(); ++index) flags[index] = input[index / 8] >> index % 8 & 1;
}

}  // namespace

ShardBatch::ShardBatch(const GroupContext& context, uint32_t batch_index, uint32_t batch_count)
    : context_(context),
      group_(context.group),
      batch_count_(batch_count),
      expansions_(context.terms),
      values_(context.terms),
      results_(context.terms) {
  const ShardLayout& layout = group_.layout;
  for (uint32_t owner = 0; owner < layout.worker_count; ++owner) {
    for (uint32_t index = batch_index; index < layout.get_local_count(); index += batch_count)
      shards_.push_back(owner * layout.get_local_count() + index);
  }
  // A worker has most members in its own shards, so the longest tasks come first.
  const uint32_t first_own_shard = context.terms.workers.get_rank() * layout.get_local_count();
  std::ranges::rotate(shards_, std::ranges::lower_bound(shards_, first_own_shard));
  order_shards(group_, std::span(shards_).first(shards_.size() / layout.worker_count));
}

void ShardBatch::run_stage(uint32_t stage) {
  constexpr std::array kStages = {&ShardBatch::expand_sources, &ShardBatch::send_values, &ShardBatch::rotate_shards,
                                  &ShardBatch::store_values};
  (this->*kStages.at(stage))();
}

void ShardBatch::expand_sources() {
  const uint64_t work = kWorkPerSource * context_.sources.get_size() / batch_count_;
  context_.executor.run_tasks(shards_.size(), work, [&](size_t index, ShardWorkspace& workspace) {
    const uint32_t shard = shards_[index];
    context_.sources.copy_sources(shard, workspace.sources);
    workspace.expander.expand_sources(group_, shard, workspace.sources);
    if (workspace.expander.get_pairs().empty()) return;
    write_requests(shard, workspace);
    write_pairs(shard, workspace);
  });
  expansions_.send_sections();
}

void ShardBatch::write_requests(uint32_t shard, ShardWorkspace& workspace) {
  const RequestList& list = workspace.expander.get_requests();
  std::vector<std::string>& sections = workspace.sections;
  sections.resize(group_.layout.worker_count);
  for (const RequestList::Request& request : list.get_requests()) sections[request.owner] += list.get_bytes(request);
  for (const RequestList::Request& request : list.get_requests()) {
    if (sections[request.owner].empty()) continue;
    expansions_.add_section(request.owner, get_request_topic(shard), sections[request.owner], workspace.thread_index);
    sections[request.owner].clear();
  }
}

void ShardBatch::write_pairs(uint32_t shard, ShardWorkspace& workspace) {
  encode_pairs(workspace.expander, group_.weights, workspace.codes, workspace.section);
  expansions_.add_section(group_.layout.get_owner(shard), get_pair_topic(shard), workspace.section,
                          workspace.thread_index);
}

void ShardBatch::send_values() {
  expansions_.receive_sections();
  const uint64_t work = expansions_.get_received_bytes() + group_.pair_count / batch_count_;
  context_.executor.run_tasks(shards_.size(), work, [&](size_t index, ShardWorkspace& workspace) {
    const uint32_t shard = shards_[index];
    const std::span<const ShardSection> requests = expansions_.find_sections(get_request_topic(shard));
    std::vector<std::string> answers(requests.size());
    if (!requests.empty()) {
      std::vector<std::string_view> request_bytes;
      for (const ShardSection& section : requests) request_bytes.push_back(section.bytes);
      workspace.expander.serve_requests(group_, shard, request_bytes, [&](size_t position, uint32_t member) {
        append_varint(answers[position], member);
      });
    }
    const MemberList& members = group_.members[shard];
    if (members.get_size() == 0) return;
    std::string& section = workspace.section;
    section.clear();
    append_varint(section, members.get_size());
    const uint32_t owner = group_.layout.get_owner(shard);
    if (owner != context_.terms.workers.get_rank()) {
      const size_t offset = section.size();
      section.resize(offset + members.get_size() * sizeof(double));
      members.gather_values(context_.terms.table->get_store(), &section[offset]);
      context_.terms.workspaces[workspace.thread_index].totals.sent_count += members.get_size();
    }
    for (size_t position = 0; position < requests.size(); ++position) {
      append_varint(section, requests[position].sender);
      append_varint(section, answers[position].size());
      section += answers[position];
    }
    values_.add_section(owner, shard, section, workspace.thread_index);
  });
  values_.send_sections();
}

void ShardBatch::rotate_shards() {
  values_.receive_sections();
  context_.executor.run_tasks(
      shards_.size() / group_.layout.worker_count, values_.get_received_bytes() + group_.pair_count / batch_count_,
      [&](size_t index, ShardWorkspace& workspace) { rotate_shard(shards_[index], workspace); });
  expansions_.release_sections();
  values_.release_sections();
  results_.send_sections();
}

void ShardBatch::rotate_shard(uint32_t shard, ShardWorkspace& workspace) {
  OwnedShard& owned = group_.owned_shards[group_.layout.get_local_index(shard)];
  const uint32_t rank = context_.terms.workers.get_rank();
  const uint32_t own_offset =
      assemble_shard(values_.find_sections(shard), expansions_.find_sections(get_pair_topic(shard)), rank, owned,
                     group_.weights, workspace);
  if (workspace.values.empty()) return;
  // This worker's own terms are read and written while they are in the processor's cache.
  group_.members[shard].gather_values(context_.terms.table->get_store(), &workspace.values[own_offset]);
  context_.executor.rotate_shard(group_, shard, workspace);
  // A result has the values and, after an eviction, a bit for each member that stays.
  size_t offset = 0;
  OwnedShard::Contribution* kept_end = owned.contributions.begin();
  for (OwnedShard::Contribution contribution : owned.contributions) {
    const uint32_t count = contribution.member_count;
    const std::span<const uint8_t> flags =
        group_.eviction_threshold ? std::span(workspace.flags).subspan(offset, count) : std::span<uint8_t>();
    if (contribution.rank == rank) {
      store_members(context_, shard, &workspace.values[offset], flags.data(), workspace);
    } else {
      workspace.section.assign(reinterpret_cast<const char*>(&workspace.values[offset]), count * sizeof(double));
      append_flags(workspace.section, flags);
      results_.add_section(contribution.rank, shard, workspace.section, workspace.thread_index);
    }
    if (group_.eviction_threshold) contribution.member_count = std::accumulate(flags.begin(), flags.end(), 0U);
    if (contribution.member_count != 0) *kept_end++ = contribution;
    offset += count;
  }
  owned.contributions.set_end(kept_end);
  if (!group_.is_cached()) owned = OwnedShard(group_.budget);
}

void ShardBatch::store_values() {
  results_.receive_sections();
  const uint64_t work = results_.get_received_bytes() / sizeof(double);
  context_.executor.run_tasks(shards_.size(), work, [&](size_t index, ShardWorkspace& workspace) {
    const uint32_t shard = shards_[index];
    const MemberList& members = group_.members[shard];
    if (members.get_size() == 0 || group_.layout.get_owner(shard) == context_.terms.workers.get_rank()) return;
    const std::span<const ShardSection> results = results_.find_sections(shard);
    const size_t value_bytes = members.get_size() * sizeof(double);
    const size_t flag_bytes = group_.eviction_threshold ? (members.get_size() + 7) / 8 : 0;
    if (results.size() != 1 || results.front().bytes.size() != value_bytes + flag_bytes)
      throw AccountingError(fmt::format("shard {} did not return its {} values", shard, members.get_size()));
    context_.terms.workspaces[workspace.thread_index].totals.served_count += members.get_size();
    uint8_t* flags = workspace.flags.reset_size(flag_bytes != 0 ? members.get_size() : 0);
    read_flags(results.front().bytes.substr(value_bytes), workspace.flags);
    store_members(context_, shard, results.front().bytes.data(), flags, workspace);
  });
  results_.release_sections();
}

}  // namespace paulimesh
