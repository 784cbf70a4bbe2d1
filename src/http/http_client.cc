#include "http/http_client.h"

#include <algorithm>
#include <condition_variable>
#include <mutex>
#include <optional>
#include <set>

#include <fmt/format.h>

#include "circuit/model/job.h"
#include "http/http_connection.h"

namespace paulimesh {
namespace {

constexpr std::chrono::milliseconds kRetryDelay{100};
constexpr size_t kMaxIdleConnectionCount = 64;
constexpr std::chrono::hours kMaxProbedSilence{1};

struct Server {
  std::string url;
  Endpoint endpoint;
  std::vector<std::shared_ptr<HttpConnection>> idle_connections;
};

}  // namespace

class HttpClient::Implementation {
 public:
  // Sends `request` to one server, again on a new connection if the server has closed an idle one.
  HttpResponse exchange_messages(Server& server, const HttpRequest& request, const BodySink& sink,
                                 std::chrono::milliseconds timeout, uint64_t generation, const bool& has_output) {
    while (true) {
      const auto connection = acquire_connection(server, generation);
      const bool is_reused = connection->is_reusable();
      try {
        connection->set_timeout(timeout);
        connection->set_cancellation_check(request.check_cancellation);
        if (!is_reused) {
          connection->connect_to_server(server.endpoint);
        }
        connection->write_request(request, server.endpoint, token);
        HttpResponse response =
            connection->read_response(sink, make_probe(server, request, timeout, generation), request.confirm_request);
        release_connection(server, connection, connection->is_reusable());
        return response;
      } catch (const HttpConnectionError& error) {
        release_connection(server, connection, false);
        if (!is_reused || error.is_timeout || has_output) {
          throw;
        }
      } catch (...) {
        release_connection(server, connection, false);
        throw;
      }
    }
  }

  // The result refers to `server` and `request`, and is null if the request has no probe.
  std::function<bool()> make_probe(Server& server, const HttpRequest& request, std::chrono::milliseconds timeout,
                                   uint64_t generation) {
    if (request.probe_target.empty()) return nullptr;
    return [=, this, &server, &request, silence = std::chrono::milliseconds()]() mutable {
      const HttpRequest probe{
          .target = request.probe_target, .headers = request.headers, .check_cancellation = request.check_cancellation};
      try {
        return (silence += timeout) < kMaxProbedSilence &&
               exchange_messages(server, probe, nullptr, timeout, generation, false).status == 200;
      } catch (const HttpConnectionError&) {
        return false;
      }
    };
  }

  std::shared_ptr<HttpConnection> acquire_connection(Server& server, uint64_t generation) {
    const std::scoped_lock lock(mutex);
    if (is_shut_down || generation != abort_generation) {
      throw HttpUnavailable("the request was aborted");
    }
    std::shared_ptr<HttpConnection> connection;
    if (server.idle_connections.empty()) {
      connection = std::make_shared<HttpConnection>(server.endpoint.uses_tls ? tls : nullptr);
    } else {
      connection = std::move(server.idle_connections.back());
      server.idle_connections.pop_back();
    }
    busy_connections.insert(connection);
    return connection;
  }

  void release_connection(Server& server, const std::shared_ptr<HttpConnection>& connection, bool is_reusable) {
    const std::scoped_lock lock(mutex);
    busy_connections.erase(connection);
    if (is_reusable && server.idle_connections.size() < kMaxIdleConnectionCount) {
      server.idle_connections.push_back(connection);
    }
  }

  HttpTlsContext tls;
  std::string token;
  std::mutex mutex;
  std::condition_variable aborted;
  std::vector<Server> servers;
  std::set<std::shared_ptr<HttpConnection>> busy_connections;
  size_t preferred_index = 0;
  uint64_t abort_generation = 0;
  bool is_shut_down = false;
};

HttpClient::HttpClient(const std::vector<std::string>& urls, const TlsFiles& tls, std::string token)
    : implementation_(std::make_unique<Implementation>()) {
  if (urls.empty()) {
    throw InvalidInput("the list of server URLs is empty");
  }
  implementation_->token = std::move(token);
  for (const std::string& url : urls) {
    implementation_->servers.push_back({url, parse_endpoint(url), {}});
    if (implementation_->servers.back().endpoint.uses_tls && !implementation_->tls) {
      implementation_->tls = make_http_tls_context(tls);
    }
  }
}

HttpClient::~HttpClient() = default;

HttpResponse HttpClient::send_request(const HttpRequest& request, std::chrono::milliseconds timeout,
                                      std::chrono::milliseconds retry_duration) {
  return stream_response(request, nullptr, timeout, retry_duration);
}

HttpResponse HttpClient::stream_response(const HttpRequest& request, const BodySink& sink,
                                         std::chrono::milliseconds timeout, std::chrono::milliseconds retry_duration) {
  Implementation& client = *implementation_;
  bool has_output = false;
  const BodySink tracking_sink = !sink ? sink : [&](std::string_view data) {
    has_output = true;
    sink(data);
  };
  const auto deadline = std::chrono::steady_clock::now() + retry_duration;
  std::unique_lock lock(client.mutex);
  const uint64_t generation = client.abort_generation;
  std::optional<HttpResponse> unavailable_response;
  while (true) {
    const size_t first_index = client.preferred_index;
    lock.unlock();
    std::vector<std::string> errors;
    for (size_t offset = 0; offset < client.servers.size() && !has_output; ++offset) {
      Server& server = client.servers[(first_index + offset) % client.servers.size()];
      try {
        HttpResponse response =
            client.exchange_messages(server, request, tracking_sink, timeout, generation, has_output);
        set_preferred_url(server.url);
        if (!is_unavailable_status(response.status)) {
          return response;
        }
        unavailable_response = std::move(response);
      } catch (const HttpConnectionError& error) {
        errors.push_back(fmt::format("{}: {}", server.url, error.what()));
      }
    }
    if (has_output || std::chrono::steady_clock::now() >= deadline) {
      if (unavailable_response && !has_output) {
        return *unavailable_response;
      }
      throw HttpUnavailable(fmt::format("{} ({})", has_output ? "the response is incomplete" : "no server responded",
                                        fmt::join(errors, "; ")));
    }
    lock.lock();
    client.aborted.wait_for(lock, kRetryDelay, [&] { return generation != client.abort_generation; });
  }
}

void HttpClient::abort_requests() {
  const std::scoped_lock lock(implementation_->mutex);
  ++implementation_->abort_generation;
  for (const auto& connection : implementation_->busy_connections) {
    connection->abort_connection();
  }
  implementation_->aborted.notify_all();
}

void HttpClient::shut_down() {
  {
    const std::scoped_lock lock(implementation_->mutex);
    implementation_->is_shut_down = true;
  }
  abort_requests();
}

std::string HttpClient::get_preferred_url() const {
  const std::scoped_lock lock(implementation_->mutex);
  return implementation_->servers[implementation_->preferred_index].url;
}

void HttpClient::set_preferred_url(const std::string& url) {
  const std::scoped_lock lock(implementation_->mutex);
  const auto& servers = implementation_->servers;
  if (const auto server = std::ranges::find(servers, url, &Server::url); server != servers.end()) {
    implementation_->preferred_index = server - servers.begin();
  }
}

}  // namespace paulimesh
