#pragma once

#include <atomic>

#include "net/frame.h"
#include "net/thread_group.h"
#include "storage/file_store.h"

namespace paulimesh {

// Serves the files of a store to workers and coordinators.
class FileServer {
 public:
  FileServer(FileStore& store, size_t max_transfer_count) : store_(store), max_transfer_count_(max_transfer_count) {}
  ~FileServer() { stopping_ = true; }
  FileServer(const FileServer&) = delete;
  FileServer& operator=(const FileServer&) = delete;

  // A Listener::Handler for requests of type kReadFile and kWriteFile.
  void handle_request(Connection connection, const Frame& request);

 private:
  void serve_request(Connection& connection, const Frame& request);

  FileStore& store_;
  size_t max_transfer_count_;
  std::atomic<bool> stopping_ = false;
  ThreadGroup transfers_;
};

}  // namespace paulimesh
