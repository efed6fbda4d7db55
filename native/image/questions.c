/* Asks the proxy about the submitter's software. pilot/software/questions.py has the questions and answers. */
#include "software.h"
#include <fcntl.h>
#include <sys/socket.h>
#include <sys/un.h>

#define ANSWERS "answers/"
enum { KEY_DIGITS = 32 };

/* FNV-1a of 128 bits. */
static void put_key(const char *const *words, char *out) {
    const unsigned __int128 prime = (unsigned __int128)1 << 88 | 0x13b;
    unsigned __int128 hash = (unsigned __int128)0x6c62272e07bb0142 << 64 | 0x62b821756295c58d;
    for (; *words; words++)
        for (size_t i = 0, length = strlen(*words); i <= length; i++)
            hash = (hash ^ (unsigned char)(*words)[i]) * prime;
    for (int i = 0; i < KEY_DIGITS; i++) out[i] = "0123456789abcdef"[hash >> 4 * i & 15];
    out[KEY_DIGITS] = 0;
}

/* Returns the answer's length, which is above `room` if it did not fit, or 0 if there is none. */
static long read_kept(const char *name, enum kept kept, char *answer, long room) {
    if (kept == KEPT_AS_LINK) {
        long length = SYS(readlinkat, RUN_DIR_FD, name, answer, room);
        if (length > 0 && length < room) answer[length] = 0;
        return length > 0 ? length + 1 : 0;
    }
    long fd = kept == KEPT_AS_FILE ? SYS(openat, RUN_DIR_FD, name, O_RDONLY | O_CLOEXEC) : -1;
    if (fd < 0) return 0;
    long length = SYS(read, fd, answer, room);
    SYS(close, fd);
    return length < 0 ? 0 : length + (length == room);
}

static struct iovec word(const char *text) { return (struct iovec){(void *)text, strlen(text) + 1}; }

static long exchange(const char *const *words, const char *key, char *answer, long room) {
    struct sockaddr_un proxy = {AF_UNIX, RUN_DIR "/software.sock"};
    struct iovec parts[MOST_QUESTION_WORDS + 1] = {word(words[0]), word(key)};
    int count = 2;
    while (*++words) parts[count++] = word(*words);
    long fd = SYS(socket, AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC);
    if (fd < 0) return fd;
    SYS(bind, fd, &proxy, sizeof proxy.sun_family); /* to a name that the kernel picks */
    long result = SYS(connect, fd, &proxy, sizeof proxy);
    if (!result) {
        while ((result = SYS(writev, fd, parts, count)) == -EINTR) continue;
        while (result >= 0 && (result = SYS(recvfrom, fd, answer, room, MSG_TRUNC)) == -EINTR) result = 0;
    }
    SYS(close, fd);
    return result;
}

long ask_about_software(const char *const *words, enum kept kept, char *answer, long room) {
    char name[sizeof ANSWERS + KEY_DIGITS] = ANSWERS
    , *key = name + strlen(ANSWERS);
    put_key(words, key);
    shim_enter();
    long length = read_kept(name, kept, answer, room) ?: exchange(words, key, answer, room);
    shim_leave();
    if (length < 0) return length;
    if (length > room) return -ENAMETOOLONG;
    if (!length || answer[length - 1]) return -EIO;
    if (*answer != '!') return length;
    long error = strtol(answer + 1, 0, 10);
    return error > 0 && error < 4096 ? -error : -EIO;
}

const char *current_directory(char *room, long bytes) { return SYS(getcwd, room, bytes) > 0 ? room : ""; }
