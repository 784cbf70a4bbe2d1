#include "circuit/qasm/symbol_table.h"

#include <fmt/format.h>

#include <algorithm>
#include <deque>
#include <string>
#include <utility>

#include "circuit/model/text.h"

namespace paulimesh::qasm {
namespace {

using GateMap = std::unordered_map<std::string_view, Definition>;

// The Braket SDK writes OpenQASM 3 with its own gate names, and no definitions.
constexpr auto kBraketAliases = std::to_array<std::pair<std::string_view, std::string_view>>({{"i", "id"},
                                                                                              {"si", "sdg"},
                                                                                              {"ti", "tdg"},
                                                                                              {"v", "sx"},
                                                                                              {"vi", "sxdg"},
                                                                                              {"phaseshift", "p"},
                                                                                              {"prx", "r"},
                                                                                              {"cnot", "cx"},
                                                                                              {"cv", "csx"},
                                                                                              {"cphaseshift", "cp"},
                                                                                              {"xx", "rxx"},
                                                                                              {"yy", "ryy"},
                                                                                              {"zz", "rzz"},
                                                                                              {"ccnot", "ccx"}});

// hqslib1.inc defines these with other matrices than Qiskit and pytket do, so a call is ambiguous.
constexpr auto kAmbiguousQuantinuumGates = std::to_array<std::string_view>({"cu3", "c3sqrtx"});

Definition define_named_gate(std::string_view name, const NamedGate& gate, bool is_braket_gate = false) {
  return {.kind = Definition::Kind::kNamedGate,
          .name = name,
          .argument_count = gate.angle_count,
          .qubit_count = gate.qubit_count,
          .named_gate = &gate,
          .is_braket_gate = is_braket_gate,
          .min_rotation_count = gate.max_rotation_count};
}

GateMap make_quantinuum_gates() {
  constexpr uint32_t kMaxDirectiveQubitCount = 20;
  static std::deque<std::string> directive_names;  // Owns the keys of the directives.
  GateMap gates;
  for (const auto& [alias, name] : {std::pair("U1q", "r"), {"Rz", "rz"}, {"RZZ", "rzz"}, {"sleep", "u0"}}) {
    gates[alias] = define_named_gate(alias, *find_named_gate(name));
  }
  for (const NamedGate& gate : list_quantinuum_gates()) gates[gate.name] = define_named_gate(gate.name, gate);
  // Scheduling directives, which have no effect on the state.
  for (const std::string_view prefix : {"order", "group"}) {
    for (uint32_t qubit_count = 2; qubit_count <= kMaxDirectiveQubitCount; ++qubit_count) {
      const std::string_view name = directive_names.emplace_back(fmt::format("{}{}", prefix, qubit_count));
      gates[name] = {.kind = Definition::Kind::kNamedGate, .name = name, .qubit_count = qubit_count};
    }
  }
  return gates;
}

GateMap make_predefined_gates(Version version) {
  GateMap gates;
  const auto add_gate = [&](std::string_view name, const NamedGate& gate, bool is_braket_gate = false) {
    gates[name] = define_named_gate(name, gate, is_braket_gate);
  };
  for (const NamedGate& gate : list_named_gates()) add_gate(gate.name, gate);
  for (const auto& [alias, name] : {std::pair("U", "u"), {"CX", "cx"}, {"phase", "p"}, {"cphase", "cp"}}) {
    add_gate(alias, *find_named_gate(name));
  }
  if (version == Version::k3) {
    for (const auto& [alias, name] : kBraketAliases) add_gate(alias, *find_named_gate(name), true);
    for (const NamedGate& gate : list_braket_gates()) add_gate(gate.name, gate, true);
  }
  gates["gphase"] = {
      .kind = Definition::Kind::kGlobalPhase, .name = "gphase", .argument_count = 1, .phase_scales = {1}};
  // OpenQASM 3 and its stdgates.inc give these three gates other global phases than Qiskit does. Modifiers expose them.
  gates["U"].phase_scales = {0.5, 0, 0};
  gates["u2"].phase_scales = {-0.5, -0.5};
  gates["u3"].phase_scales = {0, -0.5, -0.5};
  return gates;
}

}  // namespace

const Definition* find_quantinuum_gate(std::string_view name) {
  static const GateMap kGates = make_quantinuum_gates();
  const auto entry = kGates.find(name);
  return entry == kGates.end() ? nullptr : &entry->second;
}

SymbolTable::SymbolTable(Version version) : version_(version) {}

void SymbolTable::enter_scope() { scopes_.emplace_back(); }

void SymbolTable::leave_scope() {
  for (Bindings* bindings : scopes_.back()) bindings->pop_back();
  slot_counts_[is_in_definition_ ? 1 : 0].current -= static_cast<uint32_t>(scopes_.back().size());
  scopes_.pop_back();
}

void SymbolTable::enter_definition() {
  is_in_definition_ = true;
  enter_scope();
}

uint32_t SymbolTable::leave_definition() {
  leave_scope();
  is_in_definition_ = false;
  return std::exchange(slot_counts_[1], {}).maximum;
}

size_t SymbolTable::get_namespace_index(NameKind kind) const {
  return version_ == Version::k2 ? static_cast<size_t>(kind) : 0;
}

Variable SymbolTable::declare_variable(std::string_view name, NameKind kind, bool is_constant) {
  Bindings& bindings = variables_[get_namespace_index(kind)][name];
  if (!bindings.empty() && bindings.back().scope_depth == scopes_.size()) {
    throw QasmError(fmt::format("{} is already declared", quote_text(name)));
  }
  SlotCount& slots = slot_counts_[is_in_definition_ ? 1 : 0];
  const Variable variable{slots.current++, is_in_definition_, is_constant};
  slots.maximum = std::max(slots.maximum, slots.current);
  bindings.push_back({variable, scopes_.size()});
  if (!scopes_.empty()) scopes_.back().push_back(&bindings);
  return variable;
}

std::optional<Variable> SymbolTable::find_variable(std::string_view name, NameKind kind) const {
  const auto& variables = variables_[get_namespace_index(kind)];
  const auto entry = variables.find(name);
  if (entry == variables.end() || entry->second.empty()) return std::nullopt;
  const Variable& variable = entry->second.back().variable;
  if (is_in_definition_ && !variable.is_local && !variable.is_constant) {
    throw QasmError(
        fmt::format("a definition cannot use the global variable {}; pass it as an argument", quote_text(name)));
  }
  return variable;
}

Definition& SymbolTable::add_definition(Definition definition) {
  const std::string_view name = definition.name;
  const auto [entry, is_new] = definitions_.emplace(name, std::move(definition));
  if (!is_new) throw QasmError(fmt::format("gate or subroutine {} is already defined", quote_text(name)));
  return entry->second;
}

const Definition& SymbolTable::get_gate(std::string_view name) const {
  static const GateMap kVersion2Gates = make_predefined_gates(Version::k2);
  static const GateMap kVersion3Gates = make_predefined_gates(Version::k3);
  const GateMap& predefined_gates = version_ == Version::k2 ? kVersion2Gates : kVersion3Gates;
  if (has_quantinuum_gates_ && !has_definition(name)) {
    if (const Definition* gate = find_quantinuum_gate(name)) return *gate;
    if (std::ranges::count(kAmbiguousQuantinuumGates, name) != 0) {
      throw QasmError(fmt::format("gate {} has different matrices in hqslib1.inc and in Qiskit; define it in this file",
                                  quote_text(name)));
    }
  }
  for (const GateMap* gates : {&definitions_, &predefined_gates}) {
    const auto entry = gates->find(name);
    if (entry == gates->end()) continue;
    if (entry->second.kind == Definition::Kind::kSubroutine) {
      throw QasmError(fmt::format("{} is a subroutine, not a gate", quote_text(name)));
    }
    return entry->second;
  }
  const bool has_other_case = predefined_gates.contains(normalize_keyword(name));
  throw QasmError(
      fmt::format("unknown gate {}{}", quote_text(name), has_other_case ? "; OpenQASM gate names are lowercase" : ""));
}

const Definition* SymbolTable::find_subroutine(std::string_view name) const {
  const auto entry = definitions_.find(name);
  return entry != definitions_.end() && entry->second.kind == Definition::Kind::kSubroutine ? &entry->second : nullptr;
}

}  // namespace paulimesh::qasm
