#include "launcher/directory_lineage.h"

#include <algorithm>
#include <fstream>
#include <functional>
#include <set>
#include <string>
#include <system_error>
#include <utility>

#include <nlohmann/json.hpp>

#include "launcher/files.h"
#include "logging/log.h"

// `lineage.json` has the `version` 1, and in `start_numbers` the number of each directory's last start, by its path.
// 0.7.0 wrote only the path of one successor, into `superseded-by`.

namespace paulimesh {
namespace {

constexpr const char* kLineageName = "lineage.json";
constexpr const char* kSuccessorName = "superseded-by";

}  // namespace

DirectoryLineage::DirectoryLineage(std::filesystem::path directory, const std::filesystem::path& original)
    : directory_(std::move(directory)) {
  merge_start_numbers(directory_);
  std::error_code error;
  const bool is_copy = !std::filesystem::equivalent(original, directory_, error);
  // The original may have run on after the copy, without a new start number.
  if (is_copy) data_start_number_ = std::max<uint64_t>(start_numbers_.try_emplace(original, 1).first->second, 1) - 1;
  for (const auto& [path, number] : start_numbers_) {
    if (!is_copy && std::filesystem::equivalent(path, directory_, error))
      data_start_number_ = std::max(data_start_number_, number);
  }
  // This directory may have been unavailable at a later start.
  std::set<std::filesystem::path> merged_paths;
  for (size_t merged_count = SIZE_MAX; std::exchange(merged_count, merged_paths.size()) != merged_paths.size();) {
    for (const std::filesystem::path& path : list_other_directories()) {
      if (merged_paths.insert(path).second) merge_start_numbers(path);
    }
  }
}

void DirectoryLineage::merge_start_numbers(const std::filesystem::path& source) {
  uint64_t max_number = 0;
  const auto merge_number = [&](const std::filesystem::path& path, uint64_t number) {
    start_numbers_[path] = std::max(start_numbers_[path], number);
    max_number = std::max(max_number, number);
  };
  nlohmann::json document = nlohmann::json::parse(std::ifstream(source / kLineageName), nullptr, false);
  if (document.is_object() && document["version"] == 1) {
    for (const auto& [path, number] : document["start_numbers"].items()) {
      if (number.is_number_unsigned()) merge_number(path, number.get<uint64_t>());
    }
  }
  std::string successor;
  if (std::getline(std::ifstream(source / kSuccessorName), successor))
    merge_number(successor, std::max(max_number, start_numbers_[source]) + 1);
}

std::vector<std::filesystem::path> DirectoryLineage::list_other_directories() const {
  std::vector<std::filesystem::path> paths;
  std::error_code error;
  for (const auto& [path, number] : start_numbers_) {
    if (!std::filesystem::equivalent(path, directory_, error)) paths.push_back(path);
  }
  std::ranges::stable_sort(paths, std::greater(), [&](const auto& path) { return start_numbers_.at(path); });
  return paths;
}

std::vector<std::filesystem::path> DirectoryLineage::list_later_directories() const {
  std::vector<std::filesystem::path> paths = list_other_directories();
  std::erase_if(paths, [&](const auto& path) { return start_numbers_.at(path) <= data_start_number_; });
  return paths;
}

bool DirectoryLineage::is_later_start(const std::filesystem::path& original) const {
  const auto entry = start_numbers_.find(original);
  return entry == start_numbers_.end() || entry->second > data_start_number_;
}

void DirectoryLineage::record_start(const std::vector<std::filesystem::path>& others) {
  uint64_t max_number = 0;
  nlohmann::json numbers;
  for (const auto& [path, number] : start_numbers_) {
    numbers[path.string()] = number;
    max_number = std::max(max_number, number);
  }
  numbers[directory_.string()] = max_number + 1;
  const std::string text = nlohmann::json{{"version", 1}, {"start_numbers", numbers}}.dump();
  const auto store_lineage = [&](const std::filesystem::path& path) {
    try {
      write_private_file(path / kLineageName, text);
      std::filesystem::remove(path / kSuccessorName);
    } catch (const std::system_error& error) {  // A previous disk may be full or read-only.
      log_warning("state_not_stored", {{"message", error.what()}});
    }
  };
  std::ranges::for_each(others, store_lineage);
  store_lineage(directory_);
}

}  // namespace paulimesh
