#include "times.h"

static struct attributes *slot_of(struct entry *entry) { return attributes_beside(file_table, entry); }

static struct attributes all_at(struct entry *entry, int64_t ns) {
    return (struct attributes){
        .id = entry->id, .noted_ns = entry->mtime_ns, .atime_ns = ns, .mtime_ns = ns, .ctime_ns = ns, .btime_ns = ns};
}

struct attributes *attributes_of(struct entry *entry) {
    struct attributes *attributes = slot_of(entry);
    if (attributes->id != entry->id) *attributes = all_at(entry, entry->mtime_ns);
    return attributes;
}

struct attributes shown_attributes(struct entry *entry) {
    int64_t written_ns = entry->mtime_ns;
    struct attributes shown = *slot_of(entry);
    if (shown.id != entry->id) return all_at(entry, written_ns);
    if (written_ns != shown.noted_ns && written_ns != shown.mtime_ns) {
        shown.mtime_ns = written_ns;
        if (written_ns > shown.ctime_ns) shown.ctime_ns = written_ns;
    }
    if (shown.read_ns) shown.atime_ns = shown.read_ns;
    return shown;
}

void note_created(struct entry *entry, int64_t now_ns) { *slot_of(entry) = all_at(entry, now_ns); }

void note_modified(struct entry *entry, int64_t now_ns) {
    struct attributes *attributes = attributes_of(entry);
    attributes->mtime_ns = attributes->ctime_ns = now_ns;
    attributes->noted_ns = entry->mtime_ns;
}

void note_read(struct entry *entry, int fd) {
    struct attributes shown = shown_attributes(entry);
    if (shown.atime_ns > shown.ctime_ns && shown.atime_ns > shown.mtime_ns) return;
    if (SYS(fcntl, fd, F_GETFL) & O_NOATIME) return;
    slot_of(entry)->read_ns = time_of_change();
    file_table->read_marks[slot_number(file_table, entry) / SLOTS_PER_MARK] = 1;
}
