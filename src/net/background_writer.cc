#include "net/background_writer.h"

#include <poll.h>

#include <vector>

#include "base/thread_start.h"

namespace paulimesh {

BackgroundWriter::~BackgroundWriter() {
  {
    const std::scoped_lock lock(mutex_);
    stopping_ = true;
  }
  wakeup_.set_event();
  if (thread_.joinable()) thread_.join();
}

void BackgroundWriter::write_messages(PeerLink& link) {
  // Without a connection, this is called again when one is attached.
  if (link.write_queued_messages() || link.get_descriptor() < 0) return;
  const std::scoped_lock lock(mutex_);
  try {
    added_links_.insert(&link);
    if (!thread_.joinable()) thread_ = start_attempt_thread([this] { run_thread(); });
  } catch (const std::exception&) {
    failure_ = std::current_exception();
  }
  wakeup_.set_event();
}

void BackgroundWriter::check_failure() {
  const std::scoped_lock lock(mutex_);
  if (failure_) std::rethrow_exception(failure_);
}

void BackgroundWriter::run_thread() {
  try {
    poll_blocked_links();
  } catch (const std::exception&) {
    const std::scoped_lock lock(mutex_);
    failure_ = std::current_exception();
  }
}

void BackgroundWriter::poll_blocked_links() {
  std::set<PeerLink*> links;
  std::vector<pollfd> entries;
  while (true) {
    {
      const std::scoped_lock lock(mutex_);
      if (stopping_) return;
      links.merge(added_links_);
      added_links_.clear();
    }
    entries.clear();
    for (const PeerLink* link : links) entries.push_back({link->get_descriptor(), POLLOUT, 0});
    entries.push_back({wakeup_.get_descriptor(), POLLIN, 0});
    poll(entries.data(), entries.size(), -1);
    if (entries.back().revents != 0) wakeup_.clear_event();
    auto entry = entries.begin();
    for (auto link = links.begin(); link != links.end(); ++entry) {
      link = entry->revents != 0 && (*link)->write_queued_messages() ? links.erase(link) : std::next(link);
    }
  }
}

}  // namespace paulimesh
