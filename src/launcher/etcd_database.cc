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
constexpr const char* kDatabasePath = "member/snap/db";

// The fields of a mvccpb.KeyValue.
constexpr size_t kKeyField = 1;
constexpr size_t kRevisionField = 3;
constexpr size_t kValueField = 5;

using Visitor = std::function<void(std::string_view key, std::string_view value)>;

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

// A key of the bucket "key" starts with a big-endian revision. Its value is a mvccpb.KeyValue.
void check_revision(std::string_view key, std::string_view value) {
  constexpr size_t kTombstoneKeyBytes = 18;
  const uint64_t revision = __builtin_bswap64(load_value<uint64_t>(key));
  const std::optional<MessageFields> entry = parse_message(value);
  if (!entry) throw std::runtime_error(fmt::format("revision {} cannot be decoded", revision));
  if (key.size() == kTombstoneKeyBytes) return;
  if (entry->integers[kRevisionField] != revision ||
      !is_intact_value(entry->strings[kKeyField], entry->strings[kValueField])) {
    throw std::runtime_error(
        fmt::format("revision {} of {} is damaged", revision, quote_text(entry->strings[kKeyField])));
  }
}

// Methods throw std::runtime_error for damage.
class DatabaseReader {
 public:
  explicit DatabaseReader(const std::filesystem::path& path)
      : file_(path, std::ios::binary), file_bytes_(std::filesystem::file_size(path)) {}

  void visit_revisions(const Visitor& visit_revision) {
    std::optional<DatabaseHeader> header = read_header(0);
    const std::optional<DatabaseHeader> second = read_header(header ? header->page_bytes : kDefaultPageBytes);
    if (!header || (second && second->transaction_id > header->transaction_id)) header = second;
    if (!header) throw std::runtime_error("both header pages are invalid");
    page_bytes_ = header->page_bytes;
    visit_tree(read_page(header->root_page_id), [&](std::string_view name, std::string_view bucket) {
      // A small bucket has no page of its own: its leaf follows the page id and a counter.
      const auto page_id = load_value<std::array<uint64_t, 2>>(bucket)[0];
      visit_tree(page_id == 0 ? std::string(bucket.substr(2 * sizeof(page_id))) : read_page(page_id),
                 name == "key" ? visit_revision : Visitor());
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
      if (visit_element) visit_element(key, value);
    }
  }

  std::ifstream file_;
  uint64_t file_bytes_;
  uint64_t page_bytes_ = 0;
  std::unordered_set<uint64_t> visited_page_ids_;
};

}  // namespace

std::optional<std::string> find_database_damage(const std::filesystem::path& data_directory) {
  try {
    DatabaseReader(data_directory / kDatabasePath).visit_revisions(check_revision);
    return std::nullopt;
  } catch (const std::runtime_error& error) {
    return error.what();
  }
}

std::optional<std::string> find_stored_value(const std::filesystem::path& data_directory, const std::string& key,
                                             uint64_t revision) {
  std::optional<std::string> value;
  try {
    DatabaseReader(data_directory / kDatabasePath).visit_revisions([&](std::string_view, std::string_view message) {
      const std::optional<MessageFields> entry = parse_message(message);
      if (entry && entry->integers[kRevisionField] == revision && entry->strings[kKeyField] == key &&
          is_intact_value(key, entry->strings[kValueField])) {
        value = entry->strings[kValueField];
      }
    });
  } catch (const std::runtime_error&) {
    return value;  // The database is absent, or damaged beyond the revisions that were visited.
  }
  return value;
}

}  // namespace paulimesh
