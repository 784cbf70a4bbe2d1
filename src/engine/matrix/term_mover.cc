#include "engine/matrix/term_mover.h"

#include <atomic>
#include <deque>

#include "engine/matrix/placement/placement_sample.h"
#include "engine/matrix/worker_exchange.h"

namespace paulimesh::matrix {

uint64_t move_terms(const MatrixContext& context, const TermMap& map, TermList& terms, TermAttachments* attachments) {
  const uint32_t worker_count = context.workers.get_size();
  // Further tasks only add sections.
  constexpr size_t kMinTaskTermCount = 4096;
  const size_t task_count = std::min<size_t>(4 * context.pool.get_thread_count(), 1 + terms.size() / kMinTaskTermCount);
  const MappedArray<uint8_t> is_kept(context.budget, terms.size());
  std::atomic<uint64_t> leaving_count = 0;
  std::deque<Inbox> inboxes;
  std::vector<std::string_view> received_sections;
  // A task ends its round at this size of its records, which no budget counts until they are sent.
  constexpr size_t kMaxTaskBytes = 2 << 20;
  std::vector<size_t> next_terms(task_count);
  for (size_t task = 0; task < task_count; ++task) next_terms[task] = terms.size() * task / task_count;
  for (uint32_t is_unfinished = 1; is_unfinished != 0;) {
    std::vector<Section> sections(task_count * worker_count);
    std::atomic<bool> has_more_terms = false;
    context.pool.run_tasks(task_count, [&](size_t task, uint32_t) {
      std::vector<std::string> records(worker_count);
      TermRecordWriter writer(terms, attachments, true);
      const size_t end = terms.size() * (task + 1) / task_count;
      size_t term = next_terms[task];
      uint64_t count = 0;
      for (size_t byte_count = 0; term < end && byte_count < kMaxTaskBytes; ++term) {
        const uint32_t owner = find_term_owner(map, context.hasher, terms.get_modes(term));
        is_kept[term] = owner == context.workers.get_rank() ? 1 : 0;
        if (is_kept[term] != 0) continue;
        const size_t previous_size = records[owner].size();
        writer.append_record(term, records[owner]);
        byte_count += records[owner].size() - previous_size;
        ++count;
      }
      leaving_count += count;
      next_terms[task] = term;
      if (term < end) has_more_terms = true;
      for (uint32_t peer = 0; peer < worker_count; ++peer)
        sections[task * worker_count + peer] = {peer, std::move(records[peer])};
    });
    is_unfinished = has_more_terms ? 1 : 0;
    for (const auto& section : inboxes.emplace_back(context, std::move(sections), is_unfinished).get_sections())
      received_sections.push_back(section.bytes);
  }
  if (leaving_count != 0 || !received_sections.empty())
    merge_term_records(context, received_sections, is_kept, terms, attachments);
  return leaving_count;
}

}  // namespace paulimesh::matrix
