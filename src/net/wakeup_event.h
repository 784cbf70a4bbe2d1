#pragma once

#include <sys/eventfd.h>

#include <cerrno>
#include <system_error>

#include "net/file_descriptor.h"

namespace paulimesh {

// A descriptor that another thread makes readable, to interrupt poll().
class WakeupEvent {
 public:
  WakeupEvent() : descriptor_(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)) {
    if (get_descriptor() < 0) throw std::system_error(errno, std::generic_category(), "eventfd");
  }

  [[nodiscard]] int get_descriptor() const { return descriptor_.get_value(); }
  void set_event() const { eventfd_write(get_descriptor(), 1); }
  void clear_event() const {
    eventfd_t count = 0;
    eventfd_read(get_descriptor(), &count);
  }

 private:
  FileDescriptor descriptor_;
};

}  // namespace paulimesh
