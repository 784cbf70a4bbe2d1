#include "engine/rounds/exchange_batch_runner.h"

#include <algorithm>

#include "engine/rounds/term_batch_messages.h"

namespace paulimesh {
namespace {

std::vector<bool> find_nonempty_messages(const std::vector<std::string>& messages) {
  std::vector<bool> is_nonempty(messages.size());
  for (size_t peer = 0; peer < messages.size(); ++peer) is_nonempty[peer] = !messages[peer].empty();
  return is_nonempty;
}

}  // namespace

ExchangeBatchRunner::ExchangeBatchRunner(WorkerOperator& state, const CandidateList& candidates,
                                         TermBatchBudget& term_batch_budget)
    : state_(state),
      candidates_(candidates),
      term_batch_budget_(term_batch_budget),
      budget_(UINT64_MAX, &term_batch_budget.get_budget()),
      message_bytes_(budget_) {}

void ExchangeBatchRunner::start_exchange_batch(const RoundContext& context, const ExchangeBatch& exchange_batch) {
  context_ = &context;
  exchange_batch_ = exchange_batch;
  crossing_index_ = 0;
  peak_bytes_ = 0;
  has_new_term_batches_ = term_batches_.empty();
  for (size_t index = 0; index < exchange_batch.crossing_counts.size(); ++index) {
    active_term_batches_.push_back(index < term_batches_.size() ? &term_batches_[index]
                                                                : &term_batches_.emplace_back(budget_));
  }
  advance_term_batches([&](TermBatch& term_batch, size_t index, Workspace&) {
    candidates_.load_term_batch(exchange_batch.first_term_batch + static_cast<uint32_t>(index), context.gates.begin,
                                term_batch);
  });
  send_requests();
}

void ExchangeBatchRunner::advance_exchange_batch() {
  std::vector<std::string> messages = state_.context.workers.finish_exchange(exchange_);
  message_bytes_.set_bytes(0);
  split_sections(messages, active_term_batches_, message_bytes_);
  if (!awaits_replies_) return serve_requests();
  ++crossing_index_;
  advance_term_batches([&](TermBatch& term_batch, size_t, Workspace& workspace) {
    state_.kernels->apply_replies(*context_, term_batch, workspace);
  });
  send_requests();
}

void ExchangeBatchRunner::advance_term_batches(const TermBatchTask& prepare_term_batch) {
  std::vector<uint8_t> is_finished(active_term_batches_.size());
  for (bool is_first_pass = true;; is_first_pass = false) {
    state_.context.pool.run_tasks(active_term_batches_.size(), [&](size_t index, uint32_t thread_index) {
      TermBatch& term_batch = *active_term_batches_[index];
      Workspace& workspace = state_.workspaces[thread_index];
      if (is_first_pass) prepare_term_batch(term_batch, index, workspace);
      if (is_finished[index] != 0 || !state_.kernels->run_term_batch(*context_, term_batch, workspace)) return;
      is_finished[index] = 1;
      if (crossing_index_ < exchange_batch_.crossing_counts[index]) {
        state_.kernels->write_requests(*context_, term_batch, workspace);
      } else if (!term_batch.blocked.empty()) {
        throw AccountingError("a term has more crossing gates than its term batch");
      }
    });
    if (std::find(is_finished.begin(), is_finished.end(), 0) == is_finished.end()) break;
    state_.table->grow_index();
  }
  while (!is_idle() && exchange_batch_.crossing_counts[active_term_batches_.size() - 1] <= crossing_index_)
    active_term_batches_.pop_back();
}

// A neighbor cannot know whether it gets requests, so it gets a message in any case.
void ExchangeBatchRunner::send_requests() {
  std::vector<std::string> messages =
      join_sections(active_term_batches_, state_.context.workers.get_size(), state_.context.pool, message_bytes_);
  peak_bytes_ = std::max(peak_bytes_, budget_.get_used_bytes());
  if (is_idle()) return finish_exchange_batch();
  requested_peers_ = find_nonempty_messages(messages);
  const std::vector<bool>& neighbors = context_->routing->neighbors;
  exchange_ = state_.context.workers.start_exchange(std::move(messages), neighbors, neighbors);
  awaits_replies_ = false;
}

void ExchangeBatchRunner::serve_requests() {
  state_.context.pool.run_tasks(active_term_batches_.size(), [&](size_t index, uint32_t thread_index) {
    state_.kernels->serve_requests(*context_, crossing_index_, *active_term_batches_[index],
                                   state_.workspaces[thread_index]);
  });
  std::vector<std::string> messages =
      join_sections(active_term_batches_, state_.context.workers.get_size(), state_.context.pool, message_bytes_);
  peak_bytes_ = std::max(peak_bytes_, budget_.get_used_bytes());
  const std::vector<bool> requesting_peers = find_nonempty_messages(messages);
  exchange_ = state_.context.workers.start_exchange(std::move(messages), requesting_peers, requested_peers_);
  awaits_replies_ = true;
}

void ExchangeBatchRunner::finish_exchange_batch() {
  message_bytes_.set_bytes(0);
  if (!term_batch_budget_.record_exchange_batch(exchange_batch_.candidate_count, peak_bytes_, has_new_term_batches_))
    return;
  release_term_batches();
  term_batch_budget_.trim_heap();
}

}  // namespace paulimesh
