#include "launcher/etcd_database.h"

#include <array>
#include <cstring>
#include <fstream>
#include <functional>
#include <stdexcept>
#include <unordered_set>

#include <fmt/format.h>

#include "circuit/model/text.h"
#include "coordinator/metadata/record_checksum.h"
#include "coordinator/metadata/records.h"
#include "launcher/protobuf_message.h"

namespace paulimesh {
namespace {

// The file is a bbolt database: B+ trees, called buckets, whose roots are the values of a root tree.
struct PageHeader {
  uint64_t page_id;
  uint16_t type;
  uint16_t element_count;
  uint32_t overflow_page_count;
};

// Pages 0 and 1 have one each. The valid one with the higher transaction id applies.
struct DatabaseHeader {
  uint32_t magic;
  uint32_t version;
  uint32_t page_bytes;
  uint32_t flags;
  uint64_t root_page_id;
  std::array<uint64_t, 3> unused;
  uint64_t transaction_id;
  uint64_t checksum;  // FNV-1a of the other fields.
};

// In both elements, `key_offset` counts from the element.
struct BranchElement {
  uint32_t key_offset;
  uint32_t key_size;
  uint64_t page_id;
};

struct LeafElement {
  uint32_t is_bucket;
  uint32_t key_offset;
  uint32_t key_size;
  uint32_t value_size;
};

constexpr uint16_t kBranchPage = 1;
constexpr uint16_t kLeafPage = 2;
constexpr uint32_t kDefaultPageBytes = 4096;

// The fields of a mvccpb.KeyValue.
constexpr size_t kKeyField = 1;
constexpr size_t kRevisionField = 3;
constexpr size_t kValueField = 5;

using Visitor = std::function<void(std::string_view key, std::string_view value)>;
using BucketVisitor = std::function<void(std::string_view bucket_name, std::string_view key, std::string_view value)>;

std::string_view slice_bytes(std::string_view bytes, size_t offset, size_t size) {
  if (offset + size > bytes.size()) throw std::runtime_error("an element exceeds its page");
  return bytes.substr(offset, size);
}

template <typename Value>
Value load_value(std::string_view bytes, size_t offset = 0) {
  Value value{};
  std::memcpy(&value, slice_bytes(bytes, offset, sizeof(value)).data(), sizeof(value));
  return value;
}

uint64_t load_big_endian(std::string_view bytes) { return __builtin_bswap64(load_value<uint64_t>(bytes)); }

struct Revision {
  EtcdEntry entry;
  bool is_deletion = false;
};

// A key of the bucket "key" starts with a big-endian revision. Its value is a mvccpb.KeyValue.
Revision parse_revision(std::string_view key, std::string_view value) {
  constexpr size_t kTombstoneKeyBytes = 18;
  const uint64_t number = load_big_endian(key);
  const std::optional<MessageFields> fields = parse_message(value);
  Revision revision{{.key = {}, .value = {}, .mod_revision = static_cast<int64_t>(number), .is_damaged = true},
                    key.size() == kTombstoneKeyBytes};
  if (!fields) return revision;
  EtcdEntry& entry = revision.entry;
  entry.key = fields->strings[kKeyField];
  entry.value = fields->strings[kValueField];
  entry.is_damaged = revision.is_deletion
                         ? !key.ends_with('t')
                         : fields->integers[kRevisionField] != number || !is_intact_value(entry.key, entry.value);
  return revision;
}

// A tombstone has no checksum, but an intact one follows a revision of its key, unless a compaction has reached it.
class TombstoneChecker {
 public:
  // Revisions must be added in ascending order.
  void add_revision(const Revision& revision) {
    const size_t key_hash = std::hash<std::string>()(revision.entry.key);
    if (!revision.is_deletion) {
      live_key_hashes_.insert(key_hash);
    } else if (live_key_hashes_.erase(key_hash) == 0) {
      last_unmatched_revision_ = revision.entry.mod_revision;
    }
  }

  [[nodiscard]] std::optional<std::string> find_damage(uint64_t compaction_revision) const {
    if (last_unmatched_revision_ <= compaction_revision) return std::nullopt;
    return fmt::format("revision {} deletes a key that does not exist", last_unmatched_revision_);
  }

 private:
  std::unordered_set<size_t> live_key_hashes_;
  uint64_t last_unmatched_revision_ = 0;
};

// Methods throw std::runtime_error for damage.
class DatabaseReader {
 public:
  explicit DatabaseReader(const std::filesystem::path& path)
      : file_(path, std::ios::binary), file_bytes_(std::filesystem::file_size(path)) {}

  void visit_buckets(const BucketVisitor& visit_element) {
    std::optional<DatabaseHeader> header = read_header(0);
    const std::optional<DatabaseHeader> second = read_header(header ? header->page_bytes : kDefaultPageBytes);
    if (!header || (second && second->transaction_id > header->transaction_id)) header = second;
    if (!header) throw std::runtime_error("both header pages are invalid");
    page_bytes_ = header->page_bytes;
    visit_tree(read_page(header->root_page_id), [&](std::string_view name, std::string_view bucket) {
      // A small bucket has no page of its own: its leaf follows the page id and a counter.
      const auto page_id = load_value<std::array<uint64_t, 2>>(bucket)[0];
      visit_tree(page_id == 0 ? std::string(bucket.substr(2 * sizeof(page_id))) : read_page(page_id),
                 [&](std::string_view key, std::string_view value) { visit_element(name, key, value); });
    });
  }

 private:
  std::string read_bytes(uint64_t offset, uint64_t size) {
    if (offset > file_bytes_ || size > file_bytes_ - offset) throw std::runtime_error("a page exceeds the file");
    std::string bytes(size, '\0');
    file_.seekg(static_cast<std::streamoff>(offset)).read(bytes.data(), static_cast<std::streamsize>(size));
    if (!file_) throw std::runtime_error(fmt::format("the bytes at offset {} cannot be read", offset));
    return bytes;
  }

  std::optional<DatabaseHeader> read_header(uint64_t offset) {
    const std::string bytes = read_bytes(offset + sizeof(PageHeader), sizeof(DatabaseHeader));
    uint64_t checksum = 0xcbf29ce484222325;
    for (const unsigned char byte : bytes.substr(0, offsetof(DatabaseHeader, checksum)))
      checksum = (checksum ^ byte) * 0x100000001b3;
    const auto header = load_value<DatabaseHeader>(bytes);
    return header.checksum == checksum ? std::optional(header) : std::nullopt;
  }

  std::string read_page(uint64_t page_id) {
    const auto header = load_value<PageHeader>(read_bytes(page_id * page_bytes_, sizeof(PageHeader)));
    if (header.page_id != page_id || !visited_page_ids_.insert(page_id).second) {
      throw std::runtime_error(fmt::format("page {} has another id or two parents", page_id));
    }
    return read_bytes(page_id * page_bytes_, (header.overflow_page_count + uint64_t{1}) * page_bytes_);
  }

  void visit_tree(const std::string& page, const Visitor& visit_element) {
    const auto header = load_value<PageHeader>(page);
    if (header.type != kBranchPage && header.type != kLeafPage) {
      throw std::runtime_error(fmt::format("page {} has the type {}", header.page_id, header.type));
    }
    for (size_t index = 0; index < header.element_count; ++index) {
      const size_t offset = sizeof(PageHeader) + index * sizeof(LeafElement);
      // The keys follow the elements, which exposes a changed count.
      const uint32_t key_offset = header.type == kLeafPage ? load_value<LeafElement>(page, offset).key_offset
                                                           : load_value<BranchElement>(page, offset).key_offset;
      if (index == 0 && key_offset != header.element_count * sizeof(LeafElement)) {
        throw std::runtime_error(fmt::format("page {} has a wrong element count", header.page_id));
      }
      if (header.type == kBranchPage) {
        visit_tree(read_page(load_value<BranchElement>(page, offset).page_id), visit_element);
        continue;
      }
      const auto element = load_value<LeafElement>(page, offset);
      const std::string_view key = slice_bytes(page, offset + key_offset, element.key_size);
      const std::string_view value = slice_bytes(page, offset + key_offset + key.size(), element.value_size);
      visit_element(key, value);
    }
  }

  std::ifstream file_;
  uint64_t file_bytes_;
  uint64_t page_bytes_ = 0;
  std::unordered_set<uint64_t> visited_page_ids_;
};

void visit_revisions(const std::filesystem::path& database_path,
                     const std::function<void(const Revision&)>& visit_revision) {
  try {
    DatabaseReader(database_path)
        .visit_buckets([&](std::string_view name, std::string_view key, std::string_view value) {
          if (name == "key") visit_revision(parse_revision(key, value));
        });
  } catch (const std::runtime_error&) {
    return;  // The database is absent, or damaged beyond the revisions that were visited.
  }
}

}  // namespace

std::filesystem::path get_database_path(const std::filesystem::path& data_directory) {
  return data_directory / "member/snap/db";
}

DatabaseSummary read_database_summary(const std::filesystem::path& database_path) {
  DatabaseSummary summary;
  std::map<std::string, std::string> values{{kClusterKey, ""}, {kHistoryKey, ""}, {kTransactionKey, ""}};
  TombstoneChecker tombstone_checker;
  uint64_t compaction_revision = 0;
  uint64_t finished_compaction_revision = 0;
  const auto add_element = [&](std::string_view bucket_name, std::string_view key, std::string_view value) {
    if (bucket_name == "meta" && key == "scheduledCompactRev") compaction_revision = load_big_endian(value);
    if (bucket_name == "meta" && key == "finishedCompactRev") finished_compaction_revision = load_big_endian(value);
    if (bucket_name == "meta" && key == "consistent_index") summary.applied_index = load_big_endian(value);
    if (bucket_name == "cluster" && key == "clusterVersion") summary.cluster_version = value;
    if (bucket_name == "members") {
      if (const auto member = parse_stored_member(value)) summary.members.insert(*member);
    }
    if (bucket_name != "key") return;
    const Revision revision = parse_revision(key, value);
    tombstone_checker.add_revision(revision);
    const EtcdEntry& entry = revision.entry;
    if (!entry.is_damaged) {
      summary.revision = entry.mod_revision;
      if (values.contains(entry.key)) values[entry.key] = entry.value;
    } else if (!summary.damage) {
      summary.damage = fmt::format("revision {} of {} is damaged", entry.mod_revision, quote_text(entry.key));
    }
  };
  try {
    DatabaseReader(database_path).visit_buckets(add_element);
    summary.is_complete = true;
    if (!summary.damage) summary.damage = tombstone_checker.find_damage(compaction_revision);
    // etcd stores the scheduled revision first. At a start, it raises the store's revision to the finished one.
    if (!summary.damage && finished_compaction_revision > compaction_revision) {
      summary.damage = fmt::format("finishedCompactRev {} exceeds scheduledCompactRev {}", finished_compaction_revision,
                                   compaction_revision);
    }
  } catch (const std::runtime_error& error) {
    summary.damage = error.what();
  }
  summary.history = parse_store_history(values[kClusterKey], values[kHistoryKey], values[kTransactionKey]);
  return summary;
}

void visit_stored_entries(const std::filesystem::path& database_path,
                          const std::function<void(const EtcdEntry&)>& visit_entry) {
  visit_revisions(database_path, [&](const Revision& revision) {
    if (!revision.is_deletion && !revision.entry.is_damaged) visit_entry(revision.entry);
  });
}

std::map<std::string, std::string> read_stored_values(const std::filesystem::path& database_path,
                                                      const std::function<bool(std::string_view)>& is_selected) {
  std::map<std::string, std::string> values;
  visit_revisions(database_path, [&](const Revision& revision) {
    if (revision.is_deletion) {
      values.erase(revision.entry.key);
    } else if (is_selected(revision.entry.key)) {
      values[revision.entry.key] = revision.entry.value;
    }
  });
  return values;
}

std::optional<std::pair<uint64_t, StoredMember>> parse_stored_member(std::string_view text) {
  try {
    const nlohmann::json member = nlohmann::json::parse(text);
    return std::pair(
        member.at("id").get<uint64_t>(),
        StoredMember{member.value("name", ""), member.at("peerURLs").at(0), member.value("isLearner", false)});
  } catch (const nlohmann::json::exception&) {
    return std::nullopt;
  }
}

}  // namespace paulimesh
