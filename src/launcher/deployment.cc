#include "launcher/deployment.h"

#include <arpa/inet.h>
#include <netdb.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <climits>

#include <fmt/format.h>

#include "circuit/job_file/json_field.h"
#include "circuit/model/job.h"
#include "circuit/model/text.h"
#include "job/byte_size.h"
#include "launcher/cluster_host.h"
#include "launcher/credentials.h"
#include "launcher/files.h"

namespace paulimesh {
namespace {

constexpr size_t kMaxMachineCount = 10000;

// The text becomes part of paths, URLs and certificates.
std::string read_identifier(const JsonField& field, std::string_view punctuation, size_t max_length) {
  const std::string_view text = field.get_string();
  const auto is_allowed = [&](unsigned char character) {
    return std::isalnum(character) != 0 || punctuation.find(static_cast<char>(character)) != std::string_view::npos;
  };
  if (text.empty() || text.size() > max_length || text[0] == '.' || text[0] == '-' ||
      !std::ranges::all_of(text, is_allowed)) {
    field.throw_unexpected(fmt::format("1 to {} letters, digits and characters of \"{}\"", max_length, punctuation));
  }
  return std::string(text);
}

bool is_address_of_family(int family, const std::string& host) {
  in6_addr address{};
  return inet_pton(family, host.c_str(), &address) == 1;
}

bool is_ip_address(const std::string& host) {
  return is_address_of_family(AF_INET, host) || is_address_of_family(AF_INET6, host);
}

// Returns AF_UNSPEC for a host name, and for the IPv6 wildcard address, which accepts both versions.
int get_address_family(const std::string& host) {
  in6_addr address{};
  if (inet_pton(AF_INET6, host.c_str(), &address) != 1)
    return is_address_of_family(AF_INET, host) ? AF_INET : AF_UNSPEC;
  if (IN6_IS_ADDR_UNSPECIFIED(&address)) return AF_UNSPEC;
  return IN6_IS_ADDR_V4MAPPED(&address) ? AF_INET : AF_INET6;
}

std::string read_host(const JsonField& field) {
  std::string host = read_identifier(field, ".-:", HOST_NAME_MAX * 4);
  if (host.find(':') != std::string::npos && !is_ip_address(host)) {
    field.throw_unexpected("a host name or an IP address, without a port");
  }
  return host;
}

std::string read_memory_size(const JsonField& field) {
  if (!parse_byte_size(field.get_string())) field.throw_unexpected("a size such as 64GiB");
  return std::string(field.get_string());
}

std::vector<uint16_t> list_required_ports(const MachineConfig& machine) {
  const MachinePorts& ports = machine.ports;
  std::vector<uint16_t> required_ports;
  for (const auto& [role, port] : {std::pair<const char*, uint16_t>{kCoordinatorRole, ports.api},
                                   {kWorkerRole, ports.worker},
                                   {kEtcdRole, ports.etcd_client},
                                   {kEtcdRole, ports.etcd_peer},
                                   {kEtcdRole, ports.etcd_status}}) {
    if (machine.roles.contains(role)) required_ports.push_back(port);
  }
  return required_ports;
}

// Throws if a daemon of `machine` could not listen. `addresses` collects those of all machines.
void check_listeners(const JsonField& field, const MachineConfig& machine, std::set<std::string>& addresses) {
  if (machine.roles.contains(kEtcdRole) && !is_ip_address(machine.listen_host) && machine.listen_host != "localhost") {
    field.throw_error(fmt::format(R"(etcd needs an IP address for "listen", got "{}")", machine.listen_host));
  }
  const int host_family = get_address_family(machine.host);
  const int listen_family = get_address_family(machine.listen_host);
  if (host_family != AF_UNSPEC && listen_family != AF_UNSPEC && host_family != listen_family) {
    field.throw_error(
        fmt::format(R"("host" {} and "listen" {} are of different IP versions)", machine.host, machine.listen_host));
  }
  for (const uint16_t port : list_required_ports(machine)) {
    if (!addresses.insert(format_address(machine.host, port)).second) {
      field.throw_error(fmt::format("two daemons would listen on {}", format_address(machine.host, port)));
    }
  }
}

std::vector<std::string> read_strings(const JsonField& field) {
  std::vector<std::string> strings;
  field.visit_elements([&](const JsonField& element) { strings.emplace_back(element.get_string()); });
  return strings;
}

void read_ports(const JsonField& field, MachinePorts& ports) {
  field.check_object({"api", "worker", "etcd_client", "etcd_peer", "etcd_status"});
  const auto read_port = [&](std::string_view key, uint16_t& port) {
    if (const auto member = field.find_member(key)) port = member->get_integer<uint16_t>(1, UINT16_MAX);
  };
  read_port("api", ports.api);
  read_port("worker", ports.worker);
  read_port("etcd_client", ports.etcd_client);
  read_port("etcd_peer", ports.etcd_peer);
  read_port("etcd_status", ports.etcd_status);
}

// Overrides the fields of `machine` that `field` sets.
MachineConfig read_machine(const JsonField& field, MachineConfig machine, const std::filesystem::path& base_directory) {
  field.check_object({"host", "name", "listen", "roles", "data_directory", "ports", "threads", "memory", "etcd_program",
                      "worker_options", "coordinator_options", "worker_per_numa_node", "failure_domain"});
  DaemonSettings& settings = machine.settings;
  field.visit_members([&](std::string_view key, const JsonField& value) {
    if (key == "host") machine.host = read_host(value);
    if (key == "name") machine.name = read_identifier(value, ".-_", HOST_NAME_MAX);
    if (key == "listen") machine.listen_host = read_host(value);
    if (key == "failure_domain") machine.failure_domain = read_identifier(value, ".-_/", HOST_NAME_MAX);
    if (key == "data_directory") machine.data_directory = base_directory / value.get_string();
    if (key == "ports") read_ports(value, machine.ports);
    if (key == "threads") settings.threads = std::to_string(value.get_integer<int>(1, 1024));
    if (key == "memory") settings.memory = read_memory_size(value);
    if (key == "worker_options") settings.worker_options = read_strings(value);
    if (key == "coordinator_options") settings.coordinator_options = read_strings(value);
    if (key == "worker_per_numa_node") machine.has_worker_per_numa_node = value.get_boolean();
    if (key == "etcd_program") {
      const std::filesystem::path program = value.get_string();
      settings.etcd_program = program.has_parent_path() ? base_directory / program : program;
    }
    if (key == "roles") {
      machine.roles.clear();
      value.visit_elements([&](const JsonField& role) {
        machine.roles.emplace(role.get_keyword({kEtcdRole, kCoordinatorRole, kWorkerRole}));
      });
    }
  });
  return machine;
}

}  // namespace

bool is_local_host(const std::string& host) {
  addrinfo* addresses = nullptr;
  addrinfo hints{};
  hints.ai_socktype = SOCK_DGRAM;
  if (getaddrinfo(host.c_str(), nullptr, &hints, &addresses) != 0) return false;
  bool is_local = false;
  for (const addrinfo* address = addresses; address != nullptr && !is_local; address = address->ai_next) {
    const int descriptor = socket(address->ai_family, SOCK_DGRAM | SOCK_CLOEXEC, 0);
    if (descriptor < 0) continue;
    is_local = bind(descriptor, address->ai_addr, address->ai_addrlen) == 0;
    close(descriptor);
  }
  freeaddrinfo(addresses);
  return is_local;
}

const MachineConfig& Deployment::find_machine(const std::string& name) const {
  const std::string host_name = get_host_name();
  const std::string& expected_name = name.empty() ? host_name : name;
  const auto machine = std::ranges::find(machines, expected_name, &MachineConfig::name);
  if (machine != machines.end()) return *machine;
  if (!name.empty()) throw InvalidInput(fmt::format("--name: no machine is named \"{}\"", name));

  const auto get_first_label = [](const std::string& host) { return host.substr(0, host.find('.')); };
  const std::string first_label = get_first_label(host_name);
  // In descending order of certainty. Two qualified names with one first label may be different machines.
  const std::vector<std::function<bool(const std::string&)>> criteria = {
      [&](const std::string& host) { return host == host_name; },
      [&](const std::string& host) { return get_first_label(host) == first_label && is_local_host(host); },
      [&](const std::string& host) { return host == first_label || get_first_label(host) == host_name; },
      [&](const std::string& host) { return is_ip_address(host) && is_local_host(host); }};
  for (const auto& is_match : criteria) {
    const auto first = std::ranges::find_if(machines, is_match, &MachineConfig::host);
    if (first == machines.end()) continue;
    const auto second = std::ranges::find_if(first + 1, machines.end(), is_match, &MachineConfig::host);
    if (second == machines.end()) return *first;
    throw InvalidInput(fmt::format(R"(both "{}" and "{}" may be the machine with the host name "{}"; pass --name)",
                                   first->name, second->name, host_name));
  }
  throw InvalidInput(fmt::format("no machine has the host name \"{}\"; pass --name", host_name));
}

std::vector<MachineConfig> Deployment::list_machines(const std::string& role) const {
  std::vector<MachineConfig> selected;
  std::ranges::copy_if(machines, std::back_inserter(selected),
                       [&](const MachineConfig& machine) { return machine.roles.contains(role); });
  return selected;
}

bool Deployment::is_status_port_reserved(const MachineConfig& machine) const {
  const auto is_wildcard = [](const std::string& host) { return host == "0.0.0.0" || host == "::"; };
  return std::ranges::any_of(machines, [&](const MachineConfig& other) {
    return std::ranges::count(list_required_ports(other), machine.ports.etcd_status) > 0 &&
           (other.host == machine.host ||
            ((is_wildcard(machine.listen_host) || is_wildcard(other.listen_host)) && is_local_host(other.host)));
  });
}

ClusterConfig Deployment::make_cluster_config() const {
  ClusterConfig config;
  for (const MachineConfig& machine : list_machines(kCoordinatorRole)) {
    config.coordinators.push_back(format_url(machine.host, machine.ports.api));
  }
  for (const MachineConfig& machine : list_machines(kEtcdRole)) {
    config.etcd_endpoints.push_back(format_url(machine.host, machine.ports.etcd_client));
    config.etcd_status_endpoints.push_back(format_url(machine.host, machine.ports.etcd_status));
  }
  return config;
}

Deployment read_deployment(const std::filesystem::path& path) {
  const JsonDocument document(read_input_file(path), path.native());
  const JsonField& root = document.get_root();
  root.check_object({"version", "credentials_directory", "defaults", "machines"});
  if (const auto version = root.find_member("version")) std::ignore = version->get_integer<int>(1, 1);
  std::filesystem::path base_directory = std::filesystem::absolute(path).lexically_normal().parent_path();
  // After a symbolic link, ".." is the parent of its target.
  const std::filesystem::path real_directory =
      std::filesystem::canonical(std::filesystem::absolute(path).parent_path());
  if (std::error_code error; !std::filesystem::equivalent(base_directory, real_directory, error))
    base_directory = real_directory;

  Deployment deployment;
  const auto credentials = root.find_member("credentials_directory");
  deployment.credentials_directory = base_directory / (credentials ? credentials->get_string() : "credentials");
  MachineConfig defaults;
  defaults.roles = {kWorkerRole};
  if (const auto field = root.find_member("defaults")) defaults = read_machine(*field, defaults, base_directory);

  const JsonField machines = root.get_member("machines");
  machines.check_array(1, kMaxMachineCount);
  std::set<std::string> names;
  std::set<std::string> addresses;
  machines.visit_elements([&](const JsonField& field) {
    MachineConfig machine = read_machine(field, defaults, base_directory);
    const JsonField host = field.get_member("host");
    const bool is_ipv6 = is_address_of_family(AF_INET6, machine.host);
    if (machine.listen_host.empty()) machine.listen_host = is_ipv6 ? "::" : "0.0.0.0";
    if (machine.name.empty() && is_ipv6) field.throw_error(R"(a machine with an IPv6 "host" needs a "name")");
    if (machine.name.empty()) machine.name = read_identifier(host, ".-_", HOST_NAME_MAX);
    if (!names.insert(machine.name).second) field.throw_error(fmt::format("duplicate name \"{}\"", machine.name));
    check_listeners(field, machine, addresses);
    if (!machine.failure_domain.empty()) {
      machine.settings.worker_options.push_back("--failure-domain=" + machine.failure_domain);
    }
    deployment.machines.push_back(std::move(machine));
  });
  for (const char* role : {kEtcdRole, kCoordinatorRole}) {
    if (deployment.list_machines(role).empty()) machines.throw_error(fmt::format("no machine has the role {}", role));
  }
  return deployment;
}

std::filesystem::path create_deployment_credentials(const Deployment& deployment) {
  const CredentialStore credentials(deployment.credentials_directory);
  credentials.create_authority();
  for (const MachineConfig& machine : deployment.machines) {
    credentials.create_machine_credentials(machine.name, machine.host, machine.roles.contains(kCoordinatorRole));
  }
  ClusterConfig config = deployment.make_cluster_config();
  config.etcd_endpoints.clear();
  config.etcd_status_endpoints.clear();
  config.tls.ca_file = credentials.get_ca_file().filename();
  config.token = credentials.read_administrator_token();
  std::filesystem::path config_path = deployment.credentials_directory / "cluster.json";
  write_private_file(config_path, serialize_cluster_config(config).dump(2) + "\n");
  return config_path;
}

}  // namespace paulimesh
