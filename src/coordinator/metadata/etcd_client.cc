#include "coordinator/metadata/etcd_client.h"

#include <algorithm>
#include <utility>

#include <fmt/format.h>

namespace paulimesh {
namespace {

// Longer than etcd's own limit of 10 s, so that a reachable member's explanation arrives.
constexpr std::chrono::seconds kRequestTimeout{12};
// How long call_all_members waits for the other members once it has one response, and once it has two.
constexpr std::chrono::milliseconds kSecondResponseTimeout{2000};
constexpr std::chrono::milliseconds kThirdResponseTimeout{300};

}  // namespace

int64_t get_etcd_integer(const nlohmann::json& object, const char* field) {
  return std::stoll(object.value(field, "0"));
}

std::string get_member_id(const nlohmann::json& response) {
  return response.value(nlohmann::json::json_pointer("/header/member_id"), "");
}

std::vector<EtcdEntry> parse_entries(const nlohmann::json& range_response) {
  std::vector<EtcdEntry> entries;
  if (!range_response.contains("kvs")) return entries;
  for (const nlohmann::json& entry : range_response.at("kvs")) {
    entries.push_back({convert_from_base64(entry.value("key", "")), convert_from_base64(entry.value("value", "")),
                       get_etcd_integer(entry, "create_revision"), get_etcd_integer(entry, "mod_revision"),
                       get_etcd_integer(entry, "lease")});
  }
  return entries;
}

std::optional<EtcdEntry> parse_first_entry(const nlohmann::json& range_response) {
  std::vector<EtcdEntry> entries = parse_entries(range_response);
  return entries.empty() ? std::nullopt : std::optional(std::move(entries.front()));
}

nlohmann::json make_put_operation(const std::string& key, std::string_view value) {
  return {{"request_put", {{"key", convert_to_base64(key)}, {"value", convert_to_base64(value)}}}};
}

nlohmann::json make_range_operation(const char* operation, const std::string& key) {
  return {{operation, {{"key", convert_to_base64(key)}}}};
}

void add_conditional_put(nlohmann::json& transaction, const EtcdEntry& entry) {
  const std::string key = convert_to_base64(entry.key);
  transaction["compare"].push_back(
      {{"key", key}, {"target", "MOD"}, {"mod_revision", std::to_string(entry.mod_revision)}});
  const nlohmann::json put = {
      {"key", key}, {"value", convert_to_base64(entry.value)}, {"lease", std::to_string(entry.lease)}};
  transaction["success"].push_back({{"request_put", put}});
}

// All fields but `request` are guarded by the client's mutex.
struct EtcdClient::Call {
  Call(std::string_view method, const nlohmann::json& body)
      // With this header a member that has no leader fails at once.
      : request{"POST", fmt::format("/v3/{}", method), body.dump(), {{"grpc-metadata-hasleader", "true"}}} {}

  [[nodiscard]] EtcdError make_error() const {
    if (!etcd_message.empty()) return EtcdError(etcd_message);
    return EtcdError(connection_message.empty() ? "no member responded" : connection_message);
  }

  const HttpRequest request;
  ResponseFilter is_plausible;
  bool includes_excluded = false;
  std::optional<nlohmann::json> implausible_response;
  std::condition_variable try_ended;
  std::vector<nlohmann::json> responses;
  std::set<size_t> responding_members;
  std::set<size_t> failed_members;
  std::string etcd_message;
  std::string connection_message;
};

EtcdClient::EtcdClient(const ClusterConfig& config, std::chrono::milliseconds retry_interval)
    : retry_interval_(retry_interval), silent_since_(config.etcd_endpoints.size()) {
  for (const std::string& url : config.etcd_endpoints) {
    clients_.push_back(std::make_unique<HttpClient>(std::vector{url}, config.tls, ""));
  }
}

EtcdClient::~EtcdClient() { shut_down(); }

void EtcdClient::shut_down() {
  for (const std::unique_ptr<HttpClient>& client : clients_) client->shut_down();
}

void EtcdClient::start_try(const std::shared_ptr<Call>& call, size_t member_index) {
  tries_.remove_if([](const auto& ended) { return ended.wait_for(Clock::duration()) == std::future_status::ready; });
  try {
    tries_.push_back(std::async(std::launch::async, [this, call, member_index] { run_try(*call, member_index); }));
  } catch (const std::system_error& error) {
    call->connection_message = fmt::format("cannot start a thread for the request: {}", error.what());
    call->failed_members.insert(member_index);
    return;
  }
  if (!silent_since_[member_index]) silent_since_[member_index] = Clock::now();
}

void EtcdClient::run_try(Call& call, size_t member_index) {
  const Clock::time_point start_time = Clock::now();
  std::optional<HttpResponse> response;
  std::string connection_message;
  try {
    response = clients_[member_index]->send_request(call.request, kRequestTimeout);
  } catch (const std::exception& error) {
    connection_message = error.what();
  }
  nlohmann::json body = response ? nlohmann::json::parse(response->body, nullptr, false) : nlohmann::json();
  const MutexLock lock(mutex_);
  call.try_ended.notify_one();
  if (!response) {
    call.connection_message = connection_message;
    call.failed_members.insert(member_index);
    return;
  }
  silent_since_[member_index].reset();
  if (response->status != 200 || !body.is_object() || body.contains("error")) {
    call.etcd_message = body.is_object() && body.contains("message") ? body.value("message", "") : response->body;
    call.failed_members.insert(member_index);
  } else if (!call.includes_excluded && excluded_member_ids_.contains(get_member_id(body))) {
    call.connection_message = fmt::format("member {} is damaged", get_member_id(body));
    call.failed_members.insert(member_index);
  } else if (call.is_plausible && !call.is_plausible(body)) {
    call.implausible_response = std::move(body);
    call.failed_members.insert(member_index);
  } else {
    if (call.responding_members.empty()) {
      preferred_index_ = member_index;
      const Clock::duration latency = Clock::now() - start_time;
      sustained_latency_ = std::min(latency, std::exchange(last_latency_, latency));
    }
    call.responses.push_back(std::move(body));
    call.responding_members.insert(member_index);
  }
}

nlohmann::json EtcdClient::call_method(std::string_view method, const nlohmann::json& request,
                                       ResponseFilter is_plausible) {
  const auto call = std::make_shared<Call>(method, request);
  call->is_plausible = std::move(is_plausible);
  const Clock::time_point deadline = Clock::now() + kRequestTimeout;
  MutexLock lock(mutex_);
  for (size_t member_index = preferred_index_; call->failed_members.size() < clients_.size() && Clock::now() < deadline;
       member_index = (member_index + 1) % clients_.size()) {
    // A member that has failed is asked again, since it may have found a leader. Its next failure starts no try at
    // once.
    const bool has_failed_before = call->failed_members.contains(member_index);
    start_try(call, member_index);
    const Clock::time_point retry_time = std::min(Clock::now() + retry_interval_ + sustained_latency_, deadline);
    while (call->responses.empty() && call->failed_members.size() < clients_.size() &&
           (has_failed_before || !call->failed_members.contains(member_index)) &&
           lock.wait_until(call->try_ended, retry_time)) {
    }
    if (!call->responses.empty()) return std::move(call->responses.front());
  }
  if (call->implausible_response) return *call->implausible_response;
  throw call->make_error();
}

std::vector<nlohmann::json> EtcdClient::call_all_members(std::string_view method, const nlohmann::json& request,
                                                         bool includes_excluded) {
  const auto call = std::make_shared<Call>(method, request);
  call->includes_excluded = includes_excluded;
  const Clock::time_point start_time = Clock::now();
  MutexLock lock(mutex_);
  for (size_t member_index = 0; member_index < clients_.size(); ++member_index) start_try(call, member_index);
  // Members that have failed may recover sooner than a silent one.
  while (call->responses.empty() && call->failed_members.size() < clients_.size() &&
         (call->failed_members.size() * 2 < clients_.size() || Clock::now() < start_time + retry_interval_)) {
    lock.wait_until(call->try_ended, Clock::now() + retry_interval_);
  }
  if (call->responses.empty()) throw call->make_error();
  const Clock::duration latency = Clock::now() - start_time;
  for (size_t member_index = 0; member_index < clients_.size(); ++member_index) {
    while (!call->responding_members.contains(member_index) && !call->failed_members.contains(member_index)) {
      const auto timeout = call->responses.size() == 1 ? kSecondResponseTimeout : kThirdResponseTimeout;
      const Clock::time_point silent_since = silent_since_[member_index].value_or(start_time);
      if (!lock.wait_until(call->try_ended, silent_since + 2 * latency + timeout)) break;
    }
  }
  // After a forced start, members of the previous cluster answer until their supervisors stop them.
  const auto get_cluster_id = [](const nlohmann::json& response) {
    return response.value(nlohmann::json::json_pointer("/header/cluster_id"), "");
  };
  if (std::ranges::adjacent_find(call->responses, std::not_equal_to(), get_cluster_id) != call->responses.end()) {
    throw EtcdError("the members belong to different clusters");
  }
  return std::move(call->responses);
}

void EtcdClient::call_members_in_turn(std::string_view method, const nlohmann::json& request) {
  constexpr std::chrono::minutes kMaintenanceTimeout{10};
  const Call read("kv/range", {{"key", convert_to_base64("absent")}});
  const Call call(method, request);
  for (const std::unique_ptr<HttpClient>& client : clients_) {
    try {
      if (client->send_request(read.request, kRequestTimeout).status == 200)
        client->send_request(call.request, kMaintenanceTimeout);
    } catch (const HttpUnavailable&) {
      continue;
    }
  }
}

void EtcdClient::rewrite_entry(const EtcdEntry& entry) {
  nlohmann::json transaction;
  add_conditional_put(transaction, entry);
  call_method("kv/txn", transaction);
}

bool EtcdClient::exclude_member(const std::string& member_id) {
  const MutexLock lock(mutex_);
  return excluded_member_ids_.insert(member_id).second;
}

EtcdClient::Clock::duration EtcdClient::get_sustained_latency() const {
  const MutexLock lock(mutex_);
  return sustained_latency_;
}

}  // namespace paulimesh
