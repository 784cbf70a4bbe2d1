#pragma once

#include <string_view>

#include "coordinator/metadata/etcd_client.h"

namespace paulimesh {

// Sends the requests that etcd refuses under its NOSPACE alarm. The alarm is raised when a member's database reaches
// its quota, and stays until it is cleared. One thread uses an instance.
class EtcdWriter {
 public:
  explicit EtcdWriter(EtcdClient& etcd) : etcd_(etcd) {}

  // Like EtcdClient::call_method. After a refusal for lack of space, it reclaims space before it throws.
  nlohmann::json call_method(std::string_view method, const nlohmann::json& request);

 private:
  void pad_log();
  void reclaim_space();

  EtcdClient& etcd_;
  EtcdClient::Clock::time_point next_reclaim_time_;
  size_t excess_bytes_ = 0;  // Written beyond the mean size of a log entry.
};

}  // namespace paulimesh
