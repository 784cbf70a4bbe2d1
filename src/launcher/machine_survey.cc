#include "launcher/machine_survey.h"

#include <algorithm>
#include <atomic>
#include <future>

#include "circuit/model/job.h"
#include "launcher/credentials.h"
#include "launcher/etcd_force_policy.h"
#include "launcher/etcd_status_exchange.h"

namespace paulimesh {
namespace {

std::string format_peer_url(const MachineConfig& machine) { return format_url(machine.host, machine.ports.etcd_peer); }

// A disk has only the peer port, so the status port is assumed to differ from it as in `own_ports`. Returns no value if
// `peer_url` is damaged.
std::optional<MachineConfig> make_unlisted_peer(const std::string& peer_url, const MachinePorts& own_ports) {
  try {
    const Endpoint endpoint = parse_endpoint(peer_url);
    MachineConfig peer;
    peer.name = peer.host = endpoint.host;
    peer.ports.etcd_status = endpoint.port + own_ports.etcd_status - own_ports.etcd_peer;
    return peer;
  } catch (const InvalidInput&) {
    return std::nullopt;
  }
}

std::optional<MachineReport> fetch_machine_report(const MachineConfig& machine, const TlsFiles& tls,
                                                  std::chrono::seconds read_timeout) {
  const std::string url = format_url(machine.host, machine.ports.etcd_status);
  if (!is_supervisor_responding(url, tls)) return std::nullopt;
  const std::optional<EtcdMemberStatus> status = fetch_disk_status(url, tls, read_timeout);
  return MachineReport{.name = machine.name,
                       .has_etcd_role = machine.roles.contains(kEtcdRole),
                       .status = status.value_or(EtcdMemberStatus{}),
                       .is_status_unknown = !status};
}

}  // namespace

std::vector<MachineReport> fetch_machine_reports(const std::vector<MachineConfig>& machines, const TlsFiles& tls,
                                                 std::chrono::seconds read_timeout) {
  constexpr size_t kMaxThreadCount = 64;
  std::vector<std::optional<MachineReport>> responses(machines.size());
  std::atomic<size_t> next_index = 0;
  std::vector<std::future<void>> results(std::min(machines.size(), kMaxThreadCount));
  for (std::future<void>& result : results) {
    result = std::async(std::launch::async, [&] {
      for (size_t index = next_index++; index < machines.size(); index = next_index++) {
        responses[index] = fetch_machine_report(machines[index], tls, read_timeout);
      }
    });
  }
  for (std::future<void>& result : results) result.get();
  std::vector<MachineReport> reports;
  for (const std::optional<MachineReport>& response : responses) {
    if (response) reports.push_back(*response);
  }
  return reports;
}

void check_other_disks(const Deployment& deployment, const MachineConfig& machine, const EtcdDiskContents& disk,
                       const std::vector<MachineReport>& moved_disk_reports) {
  std::vector<MachineConfig> others = deployment.machines;
  std::erase_if(others, [&](const MachineConfig& other) { return other.name == machine.name; });
  // A backup on spare hosts does not depend on the original cluster.
  const bool is_on_stored_host = std::ranges::any_of(
      disk.members, [&](const auto& member) { return member.second.peer_url == format_peer_url(machine); });
  const std::set<uint64_t> voter_ids = disk.list_voter_ids();
  bool retires_voters = deployment.list_machines(kEtcdRole).size() < voter_ids.size();
  for (const uint64_t id : voter_ids) {
    const std::string& peer_url = disk.members.at(id).peer_url;
    const auto listed = std::ranges::find(deployment.machines, peer_url, format_peer_url);
    if (listed != deployment.machines.end()) {
      retires_voters = retires_voters || !listed->roles.contains(kEtcdRole);
    } else if (const auto peer = make_unlisted_peer(peer_url, machine.ports); peer && is_on_stored_host) {
      others.push_back(*peer);
    }
  }
  const TlsFiles tls = CredentialStore(deployment.credentials_directory).get_machine_files(machine.name);
  constexpr std::chrono::minutes kReadTimeout(5);  // A database has up to 8 GiB.
  std::vector<MachineReport> reports = fetch_machine_reports(others, tls, kReadTimeout);
  reports.insert(reports.end(), moved_disk_reports.begin(), moved_disk_reports.end());
  const std::string obstacle = find_forced_start_obstacle(disk, reports, retires_voters);
  if (!obstacle.empty()) throw InvalidInput("--force-new-cluster: " + obstacle);
}

}  // namespace paulimesh
