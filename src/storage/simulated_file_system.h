#pragma once

#include <atomic>
#include <cerrno>
#include <functional>
#include <mutex>
#include <system_error>

#include "storage/file_system.h"

namespace paulimesh {

// For tests: a file system in memory that can fill up, fail at a chosen operation and lose unsynced writes.
class SimulatedFileSystem final : public FileSystem {
 public:
  std::unique_ptr<File> create_file(const std::string& name) override {
    const auto lock = begin_write();
    return std::make_unique<SimulatedFile>(*this, files_[name] = std::make_shared<Inode>());
  }

  std::unique_ptr<File> open_file(const std::string& name) override {
    const std::scoped_lock lock(mutex_);
    if (open_error != 0) throw std::system_error(open_error, std::generic_category());
    return files_.contains(name) ? std::make_unique<SimulatedFile>(*this, files_[name]) : nullptr;
  }

  void rename_file(const std::string& old_name, const std::string& new_name) override {
    const auto lock = begin_write();
    files_[new_name] = files_.extract(old_name).mapped();
  }

  void remove_file(const std::string& name) override {
    const auto lock = begin_write();
    files_.erase(name);
  }

  void sync_directory() override {
    const auto lock = begin_write();
    synced_files_ = files_;
  }

  void sync_files(const std::vector<std::string>& names) override {
    const auto lock = begin_write();
    for (const std::string& name : names) {
      if (files_.contains(name)) files_[name]->synced_size = files_[name]->bytes.size();
    }
    synced_files_ = files_;
  }

  std::map<std::string, FileStatus> list_files() override {
    const std::scoped_lock lock(mutex_);
    if (has_listing_errors) throw std::system_error(EIO, std::generic_category());
    std::map<std::string, FileStatus> listing;
    for (const auto& [name, inode] : files_) listing[name] = {inode->bytes.size(), inode->modification_count};
    return listing;
  }

  uint64_t get_free_bytes() override {
    is_query_blocked.wait(true);
    return is_full ? 0 : UINT32_MAX;
  }

  // The kernel may write a directory without being asked to, so `keeps_names` gives the other possible outcome.
  void lose_power(bool keeps_names) {
    const std::scoped_lock lock(mutex_);
    if (!keeps_names) files_ = synced_files_;
    for (auto& [name, inode] : files_) inode->bytes.resize(inode->synced_size);
    remaining_write_count = INT64_MAX;
  }

  std::string get_contents(const std::string& name) {
    const std::scoped_lock lock(mutex_);
    return files_.at(name)->bytes;
  }

  void set_contents(const std::string& name, std::string bytes) {
    const std::scoped_lock lock(mutex_);
    auto& inode = files_[name];
    inode = std::make_shared<Inode>(Inode{std::move(bytes), 0, inode ? inode->modification_count + 1 : 0});
  }

  std::atomic<bool> is_full = false;
  std::atomic<bool> has_read_errors = false;
  std::atomic<uint64_t> read_count = 0;
  std::atomic<bool> has_listing_errors = false;
  std::atomic<int> open_error = 0;                         // The errno of open_file.
  std::atomic<int64_t> remaining_write_count = INT64_MAX;  // Later modifications fail.
  std::atomic<bool> is_query_blocked = false;              // get_free_bytes waits for its notification.
  std::function<bool()> write_back_slice;                  // Implements that method of all files, if it is set.

 private:
  struct Inode {
    std::string bytes;
    size_t synced_size = 0;
    int64_t modification_count = 0;
  };

  class SimulatedFile final : public File {
   public:
    SimulatedFile(SimulatedFileSystem& owner, std::shared_ptr<Inode> inode) : owner_(owner), inode_(std::move(inode)) {}

    void append_bytes(std::string_view bytes) override {
      const auto lock = owner_.begin_write();
      if (owner_.is_full) throw std::system_error(ENOSPC, std::generic_category());
      inode_->bytes += bytes;
    }

    std::string read_bytes(uint64_t offset, size_t size) override {
      const std::scoped_lock lock(owner_.mutex_);
      ++owner_.read_count;
      if (owner_.has_read_errors) throw std::system_error(EIO, std::generic_category());
      return offset < inode_->bytes.size() ? inode_->bytes.substr(offset, size) : "";
    }

    bool write_back_slice() override { return owner_.write_back_slice && owner_.write_back_slice(); }

    void sync_contents() override {
      const auto lock = owner_.begin_write();
      inode_->synced_size = inode_->bytes.size();
    }

    FileStatus get_status() override {
      const std::scoped_lock lock(owner_.mutex_);
      return {inode_->bytes.size(), inode_->modification_count};
    }

   private:
    SimulatedFileSystem& owner_;
    std::shared_ptr<Inode> inode_;
  };

  std::unique_lock<std::mutex> begin_write() {
    if (remaining_write_count-- <= 0) throw std::system_error(EIO, std::generic_category());
    return std::unique_lock(mutex_);
  }

  std::mutex mutex_;
  std::map<std::string, std::shared_ptr<Inode>> files_;
  std::map<std::string, std::shared_ptr<Inode>> synced_files_;
};

}  // namespace paulimesh
