#include "coordinator/metadata/etcd_writer.h"

#include "coordinator/metadata/records.h"
#include "logging/log.h"

namespace paulimesh {
namespace {

constexpr std::chrono::seconds kReclaimInterval{10};

}  // namespace

nlohmann::json EtcdWriter::call_method(std::string_view method, const nlohmann::json& request) {
  try {
    return etcd_.call_method(method, request);
  } catch (const EtcdError& error) {
    if (error.has_text("database space exceeded") && EtcdClient::Clock::now() >= next_reclaim_time_) {
      log_warning("etcd_quota_exceeded");
      next_reclaim_time_ = EtcdClient::Clock::now() + kReclaimInterval;
      reclaim_space();
    }
    throw;
  }
}

void EtcdWriter::reclaim_space() {
  const nlohmann::json range = etcd_.call_method("kv/range", {{"key", convert_to_base64(kTransactionKey)}});
  const nlohmann::json compaction = {{"revision", range.at("header").at("revision")}, {"physical", true}};
  try {
    etcd_.call_method("kv/compaction", compaction);
  } catch (const EtcdError& error) {
    if (!error.has_text("has been compacted")) throw;
  }
  // Compaction frees pages, but the quota applies to the size of each member's file.
  etcd_.call_all_members("maintenance/defragment", nlohmann::json::object());
  const nlohmann::json listing = etcd_.call_method("maintenance/alarm", {{"action", "GET"}});
  for (nlohmann::json alarm : listing.value("alarms", nlohmann::json::array())) {
    alarm["action"] = "DEACTIVATE";
    if (alarm.value("alarm", "") == "NOSPACE") etcd_.call_method("maintenance/alarm", alarm);
  }
  log_event("etcd_space_reclaimed");
}

}  // namespace paulimesh
