#include "coordinator/metadata/etcd_writer.h"

#include <algorithm>

#include "base/thread_start.h"
#include "coordinator/metadata/records.h"
#include "logging/log.h"

namespace paulimesh {
namespace {

constexpr std::chrono::seconds kReclaimInterval{10};
constexpr size_t kMeanEntryBytes = size_t{32} << 10;
constexpr size_t kPaddingEntryCount = 32;

size_t count_string_bytes(const nlohmann::json& value) {
  if (value.is_string()) return value.get_ref<const std::string&>().size();
  size_t byte_count = 0;
  if (value.is_structured()) {
    for (const nlohmann::json& element : value) byte_count += count_string_bytes(element);
  }
  return byte_count;
}

}  // namespace

nlohmann::json EtcdWriter::call_method(std::string_view method, const nlohmann::json& request) {
  try {
    while (excess_bytes_ >= kPaddingEntryCount * kMeanEntryBytes) pad_log();
    nlohmann::json response = etcd_.call_method(method, request);
    excess_bytes_ += count_string_bytes(request) / 4 * 3;  // Keys and values are in Base64.
    excess_bytes_ -= std::min(excess_bytes_, kMeanEntryBytes);
    return response;
  } catch (const EtcdError& error) {
    if (error.has_text("database space exceeded") && EtcdClient::Clock::now() >= next_reclaim_time_) {
      log_warning("etcd_quota_exceeded");
      next_reclaim_time_ = EtcdClient::Clock::now() + kReclaimInterval;
      reclaim_space();
    }
    throw;
  }
}

// etcd limits its log, on disk and in memory, by the number of entries alone. Deleting an absent key appends an entry
// of a few bytes, so that their mean size stays below kMeanEntryBytes.
void EtcdWriter::pad_log() {
  excess_bytes_ -= kPaddingEntryCount * kMeanEntryBytes;
  std::vector<std::future<void>> results(kPaddingEntryCount);
  for (std::future<void>& result : results) {
    result = start_async_task([this] { etcd_.call_method("kv/deleterange", {{"key", convert_to_base64("absent")}}); });
  }
  for (std::future<void>& result : results) result.get();
}

void EtcdWriter::reclaim_space() {
  const nlohmann::json range = etcd_.call_method("kv/range", {{"key", convert_to_base64(kTransactionKey)}});
  const nlohmann::json compaction = {{"revision", range.at("header").at("revision")}, {"physical", true}};
  try {
    etcd_.call_method("kv/compaction", compaction);
  } catch (const EtcdError& error) {
    if (!error.has_text("has been compacted")) throw;
  }
  // Compaction frees pages, but the quota applies to the size of each member's file. A member serves nothing while
  // it defragments, and before 3.4.38, 3.5.23 and 3.6.5 it can corrupt a snapshot that it applies meanwhile.
  etcd_.call_members_in_turn("maintenance/defragment", nlohmann::json::object());
  const nlohmann::json listing = etcd_.call_method("maintenance/alarm", {{"action", "GET"}});
  for (nlohmann::json alarm : listing.value("alarms", nlohmann::json::array())) {
    alarm["action"] = "DEACTIVATE";
    if (alarm.value("alarm", "") == "NOSPACE") etcd_.call_method("maintenance/alarm", alarm);
  }
  log_event("etcd_space_reclaimed");
}

}  // namespace paulimesh
