#include "coordinator/runtime/metadata_store.h"

#include <algorithm>
#include <cstring>
#include <future>
#include <thread>

#include <fmt/format.h>

#include "coordinator/metadata/record_checksum.h"
#include "coordinator/metadata/transaction_history.h"
#include "coordinator/state/accounts.h"
#include "coordinator/state/catalog_versions.h"
#include "coordinator/state/job_lifecycle.h"
#include "coordinator/state/unique_numbers.h"
#include "logging/log.h"
#include "protocol/random_id.h"

namespace paulimesh {
namespace {

constexpr std::chrono::milliseconds kRetryInterval{2000};
constexpr std::chrono::hours kScrubInterval{1};
constexpr std::chrono::seconds kIncompleteScrubInterval{10};
// etcd's defaults are 128 operations and 1.5 MiB.
constexpr size_t kMaxBatchWriteCount = 120;
constexpr size_t kMaxBatchBytes = size_t{1} << 20;
constexpr size_t kReaderThreadCount = 4;

// As the start of a range it precedes all keys, and as the end it follows them.
std::string make_unbounded_key() { return {'\0'}; }

size_t get_size(const MetadataWrite& write) { return write.key.size() + (write.value ? write.value->size() : 0); }

// The read is linearizable, so a remaining member of a previous cluster cannot answer it.
std::string read_etcd_cluster_id(EtcdClient& etcd, const std::function<bool()>& is_cancelled) {
  constexpr std::chrono::milliseconds kRetryDelay{100};
  for (;; std::this_thread::sleep_for(kRetryDelay)) {
    try {
      return etcd.call_method("kv/range", {{"key", convert_to_base64(kCatalogKey)}}).at("header").at("cluster_id");
    } catch (const EtcdError&) {
      if (is_cancelled()) throw;
    }
  }
}

}  // namespace

std::vector<MetadataWrite> take_write_batch(std::deque<MetadataWrite>& writes) {
  std::vector<MetadataWrite> batch;
  size_t byte_count = 0;
  while (!writes.empty()) {
    auto group_end = std::ranges::find(writes, false, &MetadataWrite::is_atomic_with_next);
    if (group_end != writes.end()) ++group_end;
    for (auto write = writes.begin(); write != group_end; ++write) byte_count += get_size(*write);
    const size_t write_count = batch.size() + (group_end - writes.begin());
    if (!batch.empty() && (write_count > kMaxBatchWriteCount || byte_count > kMaxBatchBytes)) break;
    std::move(writes.begin(), group_end, std::back_inserter(batch));
    writes.erase(writes.begin(), group_end);
  }
  return batch;
}

MetadataStore::MetadataStore(const ClusterConfig& config, int64_t leader_revision)
    : etcd_(config, kRetryInterval), leader_revision_(leader_revision), leader_nonce_(generate_random_id(6)) {}

void MetadataStore::shut_down() { etcd_.shut_down(); }

JobRecord MetadataStore::decode_job(const EtcdEntry& entry) {
  if (!entry.is_damaged) return decode_record<JobRecord>(entry.value);
  log_warning("record_damaged", {{"key", entry.key}});
  JobRecord record;
  record.id = entry.key.substr(entry.key.rfind('/') + 1);
  record.user = kAdministratorName;
  record.sequence_number = entry.create_revision;
  record.state = JobState::kFailed;
  record.error = {{"code", "record_damaged"},
                  {"message", "no etcd member has an intact copy of the job's record; its files are kept"}};
  record.is_damaged = true;
  const MutexLock lock(mutex_);
  damaged_job_ids_.insert(record.id);
  return record;
}

void MetadataStore::load_state(ClusterState& state, const std::function<bool()>& is_cancelled) {
  const auto read_entries = [&](std::string_view prefix, const std::function<void(EtcdEntry&)>& visit_entry) {
    reader_.read_prefix(
        prefix, [&](std::vector<EtcdEntry> page) { std::ranges::for_each(page, visit_entry); }, is_cancelled);
  };
  // A worker registers again, a token can be issued again, and a run without a checkpoint starts over.
  const auto read_intact_entries = [&](std::string_view prefix, const std::function<void(EtcdEntry&)>& visit_entry) {
    read_entries(prefix, [&](EtcdEntry& entry) {
      if (entry.is_damaged) return log_warning("record_damaged", {{"key", entry.key}});
      visit_entry(entry);
    });
  };
  // Each member evaluates a transaction's conditions itself, so it matters that they agree on these two keys.
  read_entries(kLeaderKey, [&](EtcdEntry& entry) {
    if (entry.create_revision != leader_revision_) throw LeadershipLost("the leader key has another revision");
  });
  read_entries(kTransactionKey, [&](EtcdEntry& entry) { transaction_id_ = entry.value; });
  read_entries(kHistoryKey, [&](EtcdEntry& entry) { stored_history_ = entry.value; });
  read_entries(kClusterKey, [&](EtcdEntry& entry) {
    if (entry.is_damaged) throw std::runtime_error(fmt::format("no etcd member has an intact copy of {}", entry.key));
    state.cluster = decode_record<ClusterRecord>(entry.value);
  });
  if (state.cluster.store_id.empty()) {
    // The record may be under a damaged key, and a new id would orphan all files.
    reader_.read_range(
        make_unbounded_key(), make_unbounded_key(), [](const std::vector<EtcdEntry>&) {}, is_cancelled);
    check_loaded_state();
    state.cluster.store_id = generate_random_id(4);
  }
  std::optional<CatalogVersion> catalog_version = CatalogVersion();
  read_entries(kCatalogKey, [&](EtcdEntry& entry) {
    catalog_version = entry.is_damaged ? std::nullopt : std::optional(decode_record<CatalogVersion>(entry.value));
  });
  load_catalog_version(state, catalog_version, read_etcd_cluster_id(etcd_, is_cancelled));
  begin_leader_term(state);
  leader_term_ = state.cluster.leader_term;
  read_intact_entries(kWorkerPrefix, [&](EtcdEntry& entry) {
    const auto record = decode_record<WorkerRecord>(entry.value);
    state.workers[record.identity.worker.name].record = record;
  });
  read_intact_entries(kTokenPrefix, [&](EtcdEntry& entry) {
    const auto record = decode_record<TokenRecord>(entry.value);
    state.tokens[record.sha256] = record;
  });
  read_intact_entries(kRevokedTokenPrefix, [&](EtcdEntry& entry) {
    state.revoked_token_digests.insert(decode_record<TokenRecord>(entry.value).sha256);
  });
  read_intact_entries(kCheckpointPrefix, [&](EtcdEntry& entry) {
    const auto record = decode_record<CheckpointRecord>(entry.value);
    state.checkpoints[record.job_id][record.run_index] = record;
  });
  read_entries(kActiveJobPrefix, [&](EtcdEntry& entry) { load_job(state, decode_job(entry)); });
  state.has_loaded_finished_jobs = false;
}

void MetadataStore::read_finished_jobs(const std::function<void(std::vector<JobRecord>)>& visit_page,
                                       const std::function<bool()>& is_cancelled) {
  const auto decode_page = [&](const std::vector<EtcdEntry>& page) {
    std::vector<JobRecord> records;
    records.reserve(page.size());
    for (const EtcdEntry& entry : page) {
      if (entry.key.starts_with(kFinishedJobPrefix)) records.push_back(decode_job(entry));
    }
    visit_page(std::move(records));
  };
  // For each page, etcd counts all remaining keys of the range. So the ranges are short: one for each first digit.
  // The outer two extend over all other keys, so that a record with a damaged key is found before its files are
  // deleted as orphans.
  std::vector<std::string> bounds{make_unbounded_key()};
  for (const char digit : std::string_view("123456789abcdef"))
    bounds.push_back(std::string(kFinishedJobPrefix) + digit);
  bounds.push_back(make_unbounded_key());
  std::vector<std::future<void>> results(kReaderThreadCount);
  for (size_t thread_index = 0; thread_index < kReaderThreadCount; ++thread_index) {
    results[thread_index] = std::async(std::launch::async, [&, thread_index] {
      for (size_t index = thread_index; index + 1 < bounds.size(); index += kReaderThreadCount)
        reader_.read_range(bounds[index], bounds[index + 1], decode_page, is_cancelled);
    });
  }
  for (std::future<void>& result : results) result.get();
  check_loaded_state();
}

void MetadataStore::check_loaded_state() const {
  if (reader_.has_restored_key()) throw LeadershipLost("a record's key was repaired, so the records are loaded again");
}

std::optional<JobRecord> MetadataStore::read_finished_job(const std::string& job_id) {
  const std::optional<EtcdEntry> entry = reader_.read_entry(kFinishedJobPrefix + job_id);
  return entry ? std::optional(decode_job(*entry)) : std::nullopt;
}

std::vector<TombstoneRecord> MetadataStore::read_tombstones(const std::function<bool()>& is_cancelled) {
  std::vector<TombstoneRecord> records;
  const auto decode_page = [&](const std::vector<EtcdEntry>& page) {
    for (const EtcdEntry& entry : page) {
      if (entry.is_damaged) {
        log_warning("record_damaged", {{"key", entry.key}});
      } else {
        records.push_back(decode_record<TombstoneRecord>(entry.value));
      }
    }
  };
  reader_.read_prefix(kTombstonePrefix, decode_page, is_cancelled);
  return records;
}

void MetadataStore::read_blob_names(const std::function<void(const std::string&)>& visit_name,
                                    const std::function<bool()>& is_cancelled) {
  const auto visit_page = [&](const std::vector<EtcdEntry>& page) {
    for (const EtcdEntry& entry : page) {
      if (!reader_.has_compared_all_pages()) return;
      const auto is_of_job = [&](const std::string& job_id) { return entry.key.find(job_id) != std::string::npos; };
      if (const MutexLock lock(mutex_); std::ranges::any_of(damaged_job_ids_, is_of_job)) continue;
      visit_name(entry.key.substr(std::strlen(kBlobPrefix)));
    }
  };
  reader_.read_prefix(kBlobPrefix, visit_page, is_cancelled);
}

std::string MetadataStore::read_blob(const std::string& name) {
  std::optional<EtcdEntry> entry = reader_.read_entry(kBlobPrefix + name);
  if (!entry) throw EtcdError(fmt::format("the blob {} has been moved or deleted", name));
  if (entry->is_damaged) throw EtcdError(fmt::format("no member has an intact copy of the blob {}", name));
  return std::move(entry->value);
}

void MetadataStore::write_batch(const std::vector<MetadataWrite>& batch) {
  const std::string next_id = encode_transaction_id({leader_revision_, transaction_count_ + 1, leader_nonce_});
  const std::string transaction_key = convert_to_base64(kTransactionKey);
  nlohmann::json transaction;
  transaction["compare"].push_back({{"key", convert_to_base64(kLeaderKey)},
                                    {"target", "CREATE"},
                                    {"create_revision", std::to_string(leader_revision_)}});
  transaction["compare"].push_back(
      transaction_id_.empty()
          ? nlohmann::json{{"key", transaction_key}, {"target", "CREATE"}, {"create_revision", 0}}
          : nlohmann::json{
                {"key", transaction_key}, {"target", "VALUE"}, {"value", convert_to_base64(transaction_id_)}});
  transaction["failure"].push_back(make_range_operation("request_range", kTransactionKey));
  nlohmann::json& operations = transaction["success"];
  operations.push_back(make_put_operation(kTransactionKey, next_id));
  if (transaction_count_ == 0) {
    operations.push_back(
        make_put_operation(kHistoryKey, extend_history(stored_history_, transaction_id_, leader_nonce_)));
  }
  // etcd rejects a transaction that names a key twice.
  std::map<std::string_view, const MetadataWrite*> last_writes;
  for (const MetadataWrite& write : batch) last_writes[write.key] = &write;
  const std::optional<MetadataWrite> catalog_write = make_catalog_write(batch, leader_term_);
  if (catalog_write) last_writes[catalog_write->key] = &*catalog_write;
  for (const auto& [key, write] : last_writes) {
    operations.push_back(write->value ? make_put_operation(write->key, append_checksum(write->key, *write->value))
                                      : make_range_operation("request_delete_range", write->key));
  }
  const nlohmann::json response = writer_.call_method("kv/txn", transaction);
  if (!response.value("succeeded", false)) {
    const std::optional<EtcdEntry> entry = parse_first_entry(response.at("responses").at(0).at("response_range"));
    if (!entry || entry->value != next_id) throw LeadershipLost("etcd rejected a write of this leader");
  }
  ++transaction_count_;
  transaction_id_ = next_id;
}

bool MetadataStore::add_checksums(const std::vector<EtcdEntry>& entries, bool is_compared) {
  bool is_complete = true;
  nlohmann::json transaction;
  size_t byte_count = 0;
  const auto send_transaction = [&] {
    // If a record has changed meanwhile, the others wait for the next scrub.
    if (std::exchange(byte_count, 0) > 0)
      is_complete &= etcd_.call_method("kv/txn", std::exchange(transaction, {})).value("succeeded", false);
  };
  for (const EtcdEntry& entry : entries) {
    if (!entry.key.starts_with(kKeyPrefix) || is_fencing_key(entry.key) || entry.is_damaged ||
        has_checksum(entry.key, entry.value))
      continue;
    if (!is_compared) return false;
    if (byte_count + entry.value.size() > kMaxBatchBytes || transaction["success"].size() == kMaxBatchWriteCount)
      send_transaction();
    byte_count += entry.value.size();
    add_conditional_put(
        transaction,
        {.key = entry.key, .value = append_checksum(entry.key, entry.value), .mod_revision = entry.mod_revision});
  }
  send_transaction();
  return is_complete;
}

void MetadataStore::scrub_records(const std::function<bool()>& is_cancelled) {
  check_loaded_state();
  for (const char* key : {kLeaderKey, kTransactionKey}) reader_.read_entry(key);
  const nlohmann::json listing = etcd_.call_method("cluster/member/list", nlohmann::json::object());
  std::set<std::string> voter_ids;
  for (const nlohmann::json& member : listing.at("members")) {
    if (!member.value("isLearner", false)) voter_ids.insert(member.at("ID").get<std::string>());
  }
  if (EtcdClient::Clock::now() < next_scrub_time_ && std::ranges::includes(scrubbed_member_ids_, voter_ids)) return;
  const uint64_t uncompared_page_count = reader_.get_uncompared_page_count();
  bool is_complete = true;
  const auto visit_page = [&](const std::vector<EtcdEntry>& page) {
    is_complete &= add_checksums(page, reader_.get_uncompared_page_count() == uncompared_page_count);
  };
  reader_.read_range(make_unbounded_key(), make_unbounded_key(), visit_page, is_cancelled);
  next_scrub_time_ =
      EtcdClient::Clock::now() + (is_complete || voter_ids.size() == 1 ? kScrubInterval : kIncompleteScrubInterval);
  scrubbed_member_ids_.merge(voter_ids);
  log_event("records_scrubbed");
}

void MetadataStore::compact_history() {
  const nlohmann::json response = etcd_.call_method("kv/range", {{"key", convert_to_base64(kTransactionKey)}});
  const int64_t revision = std::exchange(compaction_revision_, get_etcd_integer(response.at("header"), "revision"));
  if (revision > 0 && revision < compaction_revision_) {
    etcd_.call_method("kv/compaction", {{"revision", std::to_string(revision)}});
  }
}

}  // namespace paulimesh
