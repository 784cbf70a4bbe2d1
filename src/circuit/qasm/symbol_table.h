#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "circuit/qasm/syntax.h"

namespace paulimesh::qasm {

// OpenQASM 2 has separate names for these two. In OpenQASM 3 they share one namespace.
enum class NameKind : uint8_t { kValue, kOperand };

// Returns the gate that Quantinuum's include files declare as opaque under `name`, or nullptr.
const Definition* find_quantinuum_gate(std::string_view name);

// The variables, gates and subroutines that are in scope. Methods throw QasmError.
class SymbolTable {
 public:
  explicit SymbolTable(Version version);

  void enter_scope();
  void leave_scope();
  [[nodiscard]] bool is_global_scope() const { return scopes_.empty(); }
  // A definition is a scope whose variables have local slots. Returns their number.
  void enter_definition();
  uint32_t leave_definition();

  Variable declare_variable(std::string_view name, NameKind kind, bool is_constant = false);
  // Throws for a global variable that the current definition may not use.
  [[nodiscard]] std::optional<Variable> find_variable(std::string_view name, NameKind kind) const;
  [[nodiscard]] uint32_t get_global_slot_count() const { return slot_counts_[0].maximum; }

  // The reference stays valid as long as the table. A definition takes precedence over a predefined gate.
  Definition& add_definition(Definition definition);
  // Predefines the gates of hqslib1.inc and hqslib1_dev.inc.
  void include_quantinuum_gates() { has_quantinuum_gates_ = true; }
  [[nodiscard]] bool has_definition(std::string_view name) const { return definitions_.contains(name); }
  [[nodiscard]] const Definition& get_gate(std::string_view name) const;
  [[nodiscard]] const Definition* find_subroutine(std::string_view name) const;

 private:
  struct Binding {
    Variable variable;
    size_t scope_depth = 0;
  };
  using Bindings = std::vector<Binding>;  // Of one name; the innermost is last.
  struct SlotCount {
    uint32_t current = 0;
    uint32_t maximum = 0;
  };

  [[nodiscard]] size_t get_namespace_index(NameKind kind) const;

  Version version_;
  std::array<std::unordered_map<std::string_view, Bindings>, 2> variables_;
  std::vector<std::vector<Bindings*>> scopes_;
  std::array<SlotCount, 2> slot_counts_;  // Global and local.
  bool is_in_definition_ = false;
  bool has_quantinuum_gates_ = false;
  std::unordered_map<std::string_view, Definition> definitions_;
};

}  // namespace paulimesh::qasm
