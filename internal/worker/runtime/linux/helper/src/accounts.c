// Finding a user in a container's own /etc/passwd and /etc/group, as they are now. The caller has no
// privileges beyond the container's root.
#include "helper.h"

enum { MAX_TABLE_BYTES = 1 << 20, NOBODY = 65534 };
// The fields of a line of either file.
enum { NAME = 0, ID = 2, PRIMARY_GROUP = 3, MEMBERS = 3, HOME = 5, FIELDS = 7 };

// Returns a file's text, which lasts until the next call. One that the sandbox has made unreadable is empty.
static char *read_table(const char *path) {
    static char text[MAX_TABLE_BYTES];
    int fd = open_regular_file(path, O_RDONLY, 0, &(struct stat){0});
    ssize_t size = fd < 0 ? -1 : read_file(fd, text, sizeof text - 1);
    if (size < 0 && only_host_causes(errno)) fail(path);
    close(fd);
    text[MAX(size, 0)] = '\0';
    return text;
}

// Splits off the next line. Fields that it lacks are empty.
static bool next_line(char **table, char *fields[FIELDS]) {
    char *line = strsep(table, "\n");
    if (!line) return false;
    for (int i = 0; i < FIELDS; i++) fields[i] = strsep(&line, ":") ?: "";
    return true;
}

// Returns -1 unless the text is a number that a container has.
static int id_of(const char *text) {
    char *end;
    unsigned long id = strtoul(text, &end, 10);
    return end > text && !*end && id < IDS_PER_CONTAINER ? (int)id : -1;
}

static bool matches(char *fields[FIELDS], const char *name_or_id) {
    int id = id_of(fields[ID]);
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
    char *group = user, *fields[FIELDS], name[256] = "";
    user = strsep(&group, ":");
    if (!*user) user = "0";
    if (group && !*group) group = NULL;
    int uid = id_of(user), gid = 0;
    *account = (struct account){.home = "/"};
    for (char *table = read_table("/etc/passwd"); next_line(&table, fields);) {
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
    for (char *table = read_table("/etc/group"); next_line(&table, fields);) {
        int id = id_of(fields[ID]);
        if (group && gid < 0 && matches(fields, group)) gid = id;
        if (!group && id >= 0 && id != gid && account->group_count < COUNT(account->groups) &&
            lists(fields[MEMBERS], name))
            account->groups[account->group_count++] = id;
    }
    if (gid < 0) return unknown("group", group, what, account);
    account->uid = uid;
    account->gid = account->groups[0] = gid;
}
