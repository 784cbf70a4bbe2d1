#include "worker/attempt_state.h"

#include "engine/peers/communicator.h"

namespace paulimesh {

AttemptState::AttemptState(const AttemptOrder& order) : order_(std::make_shared<AttemptOrder>(order)) {
  report_.attempt_id = order.plan.attempt_id;
}

std::shared_ptr<const AttemptOrder> AttemptState::get_order() const {
  const std::scoped_lock lock(mutex_);
  return order_;
}

void AttemptState::set_order(const AttemptOrder& order) {
  const std::scoped_lock lock(mutex_);
  if (order.plan.epoch < order_->plan.epoch) return;
  if (thread_count_observer_ && order.thread_count != order_->thread_count) thread_count_observer_(order.thread_count);
  if (order.closed_step_index != order_->closed_step_index) close_time_ = std::chrono::steady_clock::now();
  order_ = std::make_shared<AttemptOrder>(order);
  changed_.notify_all();
}

std::chrono::steady_clock::time_point AttemptState::get_close_time() const {
  const std::scoped_lock lock(mutex_);
  return close_time_;
}

void AttemptState::wait_for_order(const AttemptOrder* known_order, std::chrono::milliseconds timeout) {
  std::unique_lock lock(mutex_);
  changed_.wait_for(lock, timeout, [&] { return order_.get() != known_order || cancelled_; });
}

void AttemptState::set_thread_count_observer(std::function<void(uint32_t)> observer) {
  const std::scoped_lock lock(mutex_);
  thread_count_observer_ = std::move(observer);
  if (thread_count_observer_) thread_count_observer_(order_->thread_count);
}

AttemptReport AttemptState::get_report() const {
  const std::scoped_lock lock(mutex_);
  return report_;
}

void AttemptState::update_report(const std::function<void(AttemptReport&)>& update) {
  const std::scoped_lock lock(mutex_);
  update(report_);
}

void AttemptState::record_write_error(const std::system_error& error) {
  const std::scoped_lock lock(mutex_);
  report_.lacks_disk_space |= error.code() == std::errc::no_space_on_device;
}

void AttemptState::run_sync_wait(const std::function<void()>& wait_for_sync) {
  const auto replace_obstacle = [this](StallCause expected, StallCause replacement) {
    const std::scoped_lock lock(mutex_);
    if (report_.obstacle == expected) report_.obstacle = replacement;
  };
  replace_obstacle(StallCause::kNone, StallCause::kSync);
  try {
    wait_for_sync();
  } catch (...) {
    replace_obstacle(StallCause::kSync, StallCause::kNone);
    throw;
  }
  replace_obstacle(StallCause::kSync, StallCause::kNone);
}

void AttemptState::cancel_attempt() {
  const std::scoped_lock lock(mutex_);
  cancelled_ = true;
  changed_.notify_all();
}

void AttemptState::check_cancellation() const {
  if (cancelled_) throw Interrupted("the attempt was cancelled");
}

}  // namespace paulimesh
