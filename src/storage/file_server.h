#pragma once

#include <atomic>
#include <chrono>
#include <list>
#include <mutex>

#include "net/frame.h"
#include "net/thread_group.h"
#include "storage/file_store.h"

namespace paulimesh {

// Serves the files of a store to workers and coordinators.
class FileServer {
 public:
  // A request beyond `max_transfer_count` is rejected, and ends the transfers that have moved no byte for
  // `stall_timeout`, so that its retry finds room.
  FileServer(FileStore& store, size_t max_transfer_count,
             std::chrono::milliseconds stall_timeout = kDiskStallTimeout + std::chrono::seconds(3))
      : store_(store), max_transfer_count_(max_transfer_count), stall_timeout_(stall_timeout) {}
  ~FileServer();
  FileServer(const FileServer&) = delete;
  FileServer& operator=(const FileServer&) = delete;

  // A Listener::Handler for requests of type kReadFile and kWriteFile.
  void handle_request(Connection connection, const Frame& request);

 private:
  struct Transfer {
    explicit Transfer(Connection accepted_connection) : connection(std::move(accepted_connection)) {}
    Connection connection;
    std::atomic<bool> cancelled = false;
  };

  void serve_request(Transfer& transfer, const Frame& request);

  FileStore& store_;
  size_t max_transfer_count_;
  std::chrono::milliseconds stall_timeout_;
  std::mutex mutex_;
  std::list<Transfer> transfers_;
  ThreadGroup threads_;
};

}  // namespace paulimesh
