// libtorch_cpu.so contains MKL, but calls it through its procedure linkage table, so that `LD_PRELOAD` can
// substitute another BLAS. Writing the table's entries has the same effect after PyTorch has been loaded.
#include <dlfcn.h>
#include <link.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cerrno>
#include <stdexcept>
#include <system_error>

#include "replacements.h"

namespace livestage {
namespace {

// glibc has already added the load address to the entries that hold addresses.
uintptr_t read_dynamic_entry(const link_map& library, int64_t tag) {
  for (const Elf64_Dyn* entry = library.l_ld; entry->d_tag != DT_NULL; ++entry) {
    if (entry->d_tag == tag) return entry->d_un.d_val;
  }
  throw std::runtime_error("the library has no dynamic entry with tag " + std::to_string(tag));
}

void make_writable(void** slot) {  // A library linked with `-z now` has a read-only table.
  const uintptr_t page_size = sysconf(_SC_PAGESIZE);
  void* page = reinterpret_cast<void*>(reinterpret_cast<uintptr_t>(slot) / page_size * page_size);
  if (mprotect(page, page_size, PROT_READ | PROT_WRITE) != 0) {
    throw std::system_error(errno, std::generic_category(), "mprotect");
  }
}

// Calls `function(name, slot)` for each entry of the linkage table.
template <typename Function>
void visit_slots(void* library, Function function) {
  link_map* map = nullptr;
  if (dlinfo(library, RTLD_DI_LINKMAP, &map) != 0) throw std::runtime_error(dlerror());
  const auto* symbols = reinterpret_cast<const Elf64_Sym*>(read_dynamic_entry(*map, DT_SYMTAB));
  const auto* names = reinterpret_cast<const char*>(read_dynamic_entry(*map, DT_STRTAB));
  const auto* relocations = reinterpret_cast<const Elf64_Rela*>(read_dynamic_entry(*map, DT_JMPREL));
  const size_t relocation_count = read_dynamic_entry(*map, DT_PLTRELSZ) / sizeof(Elf64_Rela);
  for (size_t i = 0; i < relocation_count; ++i) {
    function(names + symbols[ELF64_R_SYM(relocations[i].r_info)].st_name,
             reinterpret_cast<void**>(map->l_addr + relocations[i].r_offset));
  }
}

}  // namespace

std::vector<std::string> find_linked_symbols(void* library, const std::vector<std::string>& prefixes) {
  std::vector<std::string> names(prefixes.size());
  visit_slots(library, [&](std::string_view name, void**) {
    for (size_t i = 0; i < prefixes.size(); ++i) {
      if (name.substr(0, prefixes[i].size()) == prefixes[i]) names[i] = name;
    }
  });
  for (size_t i = 0; i < prefixes.size(); ++i) {
    if (names[i].empty())
      throw std::runtime_error("the library has no linkage table entry for " + prefixes[i]);
  }
  return names;
}

void rebind_functions(void* library, const Replacements& replacements) {
  std::map<std::string, void**> slots;
  visit_slots(library, [&](const std::string& name, void** slot) {
    if (replacements.count(name)) slots[name] = slot;
  });
  for (const auto& [name, function] : replacements) {
    if (!slots.count(name)) throw std::runtime_error("the library has no linkage table entry for " + name);
    make_writable(slots[name]);
  }
  for (const auto& [name, function] : replacements) *slots[name] = function;
}

}  // namespace livestage
