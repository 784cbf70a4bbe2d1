#include "launcher/deployment.h"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>

#include <fmt/format.h>

#include "circuit/job_file/json_field.h"
#include "circuit/model/job.h"
#include "circuit/model/text.h"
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

std::string read_host(const JsonField& field) { return read_identifier(field, ".-:", HOST_NAME_MAX * 4); }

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
                      "worker_options", "coordinator_options", "worker_per_numa_node"});
  DaemonSettings& settings = machine.settings;
  field.visit_members([&](std::string_view key, const JsonField& value) {
    if (key == "host") machine.host = read_host(value);
    if (key == "name") machine.name = read_identifier(value, ".-_", HOST_NAME_MAX);
    if (key == "listen") machine.listen_host = read_host(value);
    if (key == "data_directory") machine.data_directory = base_directory / value.get_string();
    if (key == "ports") read_ports(value, machine.ports);
    if (key == "threads") settings.threads = std::to_string(value.get_integer<int>(1, 1024));
    if (key == "memory") settings.memory = value.get_string();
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

const MachineConfig& Deployment::find_machine(const std::string& name) const {
  std::array<char, HOST_NAME_MAX + 1> buffer{};
  gethostname(buffer.data(), buffer.size() - 1);
  const std::string host_name = buffer.data();
  const auto get_first_label = [](const std::string& host) { return host.substr(0, host.find('.')); };
  const auto machine = std::ranges::find_if(machines, [&](const MachineConfig& candidate) {
    if (!name.empty()) return candidate.name == name;
    return candidate.name == host_name || get_first_label(candidate.host) == get_first_label(host_name);
  });
  if (machine != machines.end()) return *machine;
  throw InvalidInput(name.empty() ? fmt::format("no machine has the host name \"{}\"; pass --name", host_name)
                                  : fmt::format("--name: no machine is named \"{}\"", name));
}

std::vector<MachineConfig> Deployment::list_machines(const std::string& role) const {
  std::vector<MachineConfig> selected;
  std::ranges::copy_if(machines, std::back_inserter(selected),
                       [&](const MachineConfig& machine) { return machine.roles.contains(role); });
  return selected;
}

ClusterConfig Deployment::make_cluster_config() const {
  ClusterConfig config;
  for (const MachineConfig& machine : list_machines(kCoordinatorRole)) {
    config.coordinators.push_back(format_url(machine.host, machine.ports.api));
  }
  for (const MachineConfig& machine : list_machines(kEtcdRole)) {
    config.etcd_endpoints.push_back(format_url(machine.host, machine.ports.etcd_client));
  }
  return config;
}

Deployment read_deployment(const std::filesystem::path& path) {
  const JsonDocument document(read_input_file(path), path.native());
  const JsonField& root = document.get_root();
  root.check_object({"version", "credentials_directory", "defaults", "machines"});
  if (const auto version = root.find_member("version")) std::ignore = version->get_integer<int>(1, 1);
  const std::filesystem::path base_directory = std::filesystem::absolute(path).lexically_normal().parent_path();

  Deployment deployment;
  const auto credentials = root.find_member("credentials_directory");
  deployment.credentials_directory = base_directory / (credentials ? credentials->get_string() : "credentials");
  MachineConfig defaults;
  defaults.listen_host = "0.0.0.0";
  defaults.roles = {kWorkerRole};
  if (const auto field = root.find_member("defaults")) defaults = read_machine(*field, defaults, base_directory);

  const JsonField machines = root.get_member("machines");
  machines.check_array(1, kMaxMachineCount);
  std::set<std::string> names;
  machines.visit_elements([&](const JsonField& field) {
    MachineConfig machine = read_machine(field, defaults, base_directory);
    const JsonField host = field.get_member("host");
    if (machine.name.empty()) machine.name = read_identifier(host, ".-_", HOST_NAME_MAX);
    if (!names.insert(machine.name).second) field.throw_error(fmt::format("duplicate name \"{}\"", machine.name));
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
  config.tls.ca_file = credentials.get_ca_file().filename();
  config.token = credentials.read_administrator_token();
  std::filesystem::path config_path = deployment.credentials_directory / "cluster.json";
  write_private_file(config_path, serialize_cluster_config(config).dump(2) + "\n");
  return config_path;
}

}  // namespace paulimesh
