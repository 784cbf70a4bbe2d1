#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "http/cluster_config.h"

namespace paulimesh {

// A member that joins may receive the Raft leader's database in place of its own. Returns true if the leader
// among `peer_urls` has skipped no write, and each of its records is intact, or has no intact copy anywhere. Otherwise
// it takes one step towards that: it makes an intact peer the leader or, if there is none, writes the damaged records
// again, from the peers or from the stopped member's `data_directory`. A record without a checksum is damaged if that
// disk and a peer contradict it.
bool prepare_snapshot_source(const std::vector<std::string>& peer_urls, const TlsFiles& tls,
                             const std::filesystem::path& data_directory);

}  // namespace paulimesh
