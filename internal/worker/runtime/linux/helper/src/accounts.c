// Finding a user in a container's own /etc/passwd and /etc/group, as they are now. The caller has no
// privileges beyond the container's root.
#include "helper.h"
#include <ctype.h>
#include <limits.h>

// The converter refuses an image with a larger table. One is read in pieces, since this is the sandbox's memory.
enum { MAX_TABLE_BYTES = 4 << 20, PIECE_BYTES = 1 << 20 };
// The fields of a line of either file.
enum { NAME = 0, ID = 2, PRIMARY_GROUP = 3, MEMBERS = 3, HOME = 5, FIELDS = 7 };

struct table {
    const char *path;
    off_t next_piece; // or MAX_TABLE_BYTES after the last
    char *lines;      // what is left of this piece
};

// Reads whole lines, which last until the next call. A file that the sandbox has made unreadable is empty.
static void read_piece(struct table *table) {
    static char text[PIECE_BYTES + 1] SELDOM_USED;
    int fd = open_regular_file(table->path, O_RDONLY, 0, &(struct stat){0});
    size_t wanted = MIN(PIECE_BYTES, MAX_TABLE_BYTES - table->next_piece);
    ssize_t size = fd < 0 || lseek(fd, table->next_piece, SEEK_SET) < 0 ? -1 : read_file(fd, text, wanted);
    if (size < 0 && only_host_causes(errno)) fail(table->path);
    close(fd);
    // A line that a full piece has cut is read again with the next.
    char *end = size == PIECE_BYTES ? memrchr(text, '\n', size) : NULL;
    table->next_piece = end ? table->next_piece + (end + 1 - text) : MAX_TABLE_BYTES;
    *(end ?: text + MAX(size, 0)) = '\0';
    table->lines = text;
}

// Splits off the next line, without the spaces around it. Fields that it lacks are empty.
static bool next_line(struct table *table, char *fields[FIELDS]) {
    if (!table->lines && table->next_piece < MAX_TABLE_BYTES) read_piece(table);
    char *line = strsep(&table->lines, "\n");
    if (!line) return false;
    while (isspace((unsigned char)*line)) line++;
    for (size_t size = strlen(line); size > 0 && isspace((unsigned char)line[size - 1]); size--)
        line[size - 1] = '\0';
    for (int i = 0; i < FIELDS; i++) fields[i] = strsep(&line, ":") ?: "";
    return true;
}

// Returns -1 unless the text is a number that Linux takes for an ID. A container may lack it.
static int64_t id_of(const char *text) {
    char *end;
    unsigned long id = strtoul(text, &end, 10);
    return end > text && !*end && id < UINT32_MAX ? (int64_t)id : -1;
}

static bool matches(char *fields[FIELDS], const char *name_or_id) {
    int64_t id = id_of(fields[ID]);
    return id >= 0 && (id == id_of(name_or_id) || !strcmp(fields[NAME], name_or_id));
}

static bool lists(char *members, const char *name) {
    for (char *member = strsep(&members, ","); member; member = strsep(&members, ","))
        if (*name && !strcmp(member, name)) return true;
    return false;
}

static void unknown(const char *kind, const char *name, enum if_unknown what, struct account *account) {
    *account = (struct account){.uid = NOBODY, .gid = NOBODY};
    if (what == BE_NOBODY) return;
    char message[320];
    snprintf(message, sizeof message, "the sandbox has no %s %.256s", kind, name);
    errno = 0;
    fail(message);
}

// As in Docker, a number need not be listed, and naming a group leaves out the user's others.
void find_account(char *user, enum if_unknown what, struct account *account) {
    static gid_t groups[NGROUPS_MAX] SELDOM_USED;
    char *group = user, *fields[FIELDS], name[256] = "";
    user = strsep(&group, ":");
    if (!*user) user = "0";
    if (group && !*group) group = NULL;
    int64_t uid = id_of(user), gid = 0;
    *account = (struct account){.groups = groups, .home = "/"};
    for (struct table table = {.path = "/etc/passwd"}; next_line(&table, fields);) {
        if (!matches(fields, user) || id_of(fields[PRIMARY_GROUP]) < 0) continue;
        uid = id_of(fields[ID]);
        gid = id_of(fields[PRIMARY_GROUP]);
        snprintf(name, sizeof name, "%s", fields[NAME]);
        if (*fields[HOME]) snprintf(account->home, sizeof account->home, "%s", fields[HOME]);
        break;
    }
    if (uid < 0 && !strcmp(user, "root")) uid = 0;
    if (uid < 0) return unknown("user", user, what, account);

    if (group) gid = id_of(group);
    account->group_count = 1;
    for (struct table table = {.path = "/etc/group"}; next_line(&table, fields);) {
        int64_t id = id_of(fields[ID]);
        if (group && gid < 0 && matches(fields, group)) gid = id;
        if (!group && id >= 0 && id != gid && account->group_count < COUNT(groups) &&
            lists(fields[MEMBERS], name))
            account->groups[account->group_count++] = own_id(id);
    }
    if (gid < 0) return unknown("group", group, what, account);
    account->uid = own_id(uid);
    account->gid = account->groups[0] = own_id(gid);
}
