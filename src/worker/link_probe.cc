#include "worker/link_probe.h"

#include <algorithm>
#include <future>
#include <random>

#include "net/frame.h"

namespace paulimesh {
namespace {

constexpr size_t kMaxProbedPeerCount = 16;
constexpr int kLinkTimeoutDivisor = 4;

bool is_reachable(const TlsContext* tls, const std::string& address, const WaitOptions& options) {
  try {
    Connection connection = Connection::connect_to(address, tls, options);
    send_frame(connection, make_frame(FrameType::kProbeStream, {}), options);
    receive_frame(connection, FrameType::kReply, 0, options);
    return true;
  } catch (const NetworkError&) {
    return false;
  }
}

}  // namespace

LinkProbe probe_links(const WorkerContext& context, const AttemptPlan& plan, const std::string& failed_peer,
                      const std::atomic<bool>& cancelled) {
  std::vector<WorkerAddress> peers;
  for (const Member& member : plan.members) {
    if (member.worker.name != context.settings.name && member.worker.name != failed_peer)
      peers.push_back(member.worker);
  }
  std::ranges::shuffle(peers, std::mt19937(std::random_device()()));
  peers.resize(std::min(peers.size(), kMaxProbedPeerCount));
  const WaitOptions options{context.settings.link_timeout / kLinkTimeoutDivisor, &cancelled};
  std::vector<std::future<bool>> results;
  results.reserve(peers.size());
  // With the default policy, a probe for which there is no thread runs on this one.
  for (const WorkerAddress& peer : peers)
    results.push_back(std::async(is_reachable, context.tls, peer.address, options));
  LinkProbe probe{{}, {failed_peer}};
  for (size_t index = 0; index < peers.size(); ++index) {
    (results[index].get() ? probe.reachable_peers : probe.unreachable_peers).push_back(peers[index].name);
  }
  return probe;
}

}  // namespace paulimesh
