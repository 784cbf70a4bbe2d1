#pragma once

namespace paulimesh {

// Raises the descriptor limit, ignores SIGPIPE and SIGXFSZ, and blocks SIGTERM and SIGINT. Call it before any thread
// starts, since threads inherit the signal mask.
void configure_daemon_process();
// Returns SIGTERM or SIGINT once it arrives.
int wait_for_stop_signal();

}  // namespace paulimesh
