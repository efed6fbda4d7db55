/* Alltoallv, gatherv and scatterv with blocks that are small enough for relays, and every word checked.
 *
 * With `late`, each rank in turn trades nothing. It enters the call only once files show that all others have left it,
 * and they wait for each other's files too. So nobody may need a rank that is outside MPI. */
#include "check.h"
#include <fcntl.h>

enum { ALLTOALLV, GATHERV, SCATTERV, KINDS };
enum { MOST_RANKS = 16, ROOM = 4096, NOBODY = -1 };

static int count_of(long call, int from, int to, int root, int idle) {
    static const int LONGEST[] = {1, 3, 100, 300, ROOM};
    if (from == idle || to == idle || (call % KINDS == GATHERV && to != root) || (call % KINDS == SCATTERV && from != root)) return 0;
    uint64_t luck = mix(call * 1000 + from * MOST_RANKS + to);
    return mix(call) % 7 == 0 && luck % 4 == 0 ? 0 : 1 + luck / 4 % LONGEST[mix(call) % 5];
}

static void trade(long call, int idle) {
    static uint64_t out[MOST_RANKS][ROOM], in[MOST_RANKS][ROOM];
    int sends[MOST_RANKS], receives[MOST_RANKS], offsets[MOST_RANKS], root = mix(call + 1) % ranks;
    MPI_Datatype word = MPI_UINT64_T;
    for (int other = 0; other < ranks; other++) {
        sends[other] = count_of(call, me, other, root, idle), receives[other] = count_of(call, other, me, root, idle);
        offsets[other] = other * ROOM;
        for (int i = 0; i < sends[other]; i++) out[other][i] = call << 32 | me << 24 | other << 16 | i;
    }
    if (call % KINDS == ALLTOALLV) MPI_Alltoallv(out, sends, offsets, word, in, receives, offsets, word, WORLD);
    if (call % KINDS == GATHERV) MPI_Gatherv(out[root], sends[root], word, in, receives, offsets, word, root, WORLD);
    if (call % KINDS == SCATTERV) MPI_Scatterv(out, sends, offsets, word, in[root], receives[root], word, root, WORLD);
    for (int other = 0; other < ranks; other++)
        for (int i = 0; i < receives[other]; i++) CHECK(in[other][i] == (call << 32 | other << 24 | me << 16 | i));
}

static void await_files(long call, int except) {
    char name[64];
    for (int other = 0; other < ranks; other++)
        for (sprintf(name, "left-%ld-%d", call, other); other != except && access(name, F_OK);) usleep(200);
}

static void trade_without(long call, int late) {
    char name[64];
    MPI_Barrier(WORLD);
    if (me == late) await_files(call, late);
    trade(call, late);
    sprintf(name, "left-%ld-%d", call, me);
    close(creat(name, 0600));
    await_files(call, NOBODY);
}

int main(int argc, char **argv) {
    join(MPI_THREAD_SINGLE);
    for (long call = 0; go_on();)
        for (int i = 0; i < KINDS * (ranks + 1); i++, call++) argc > 1 ? trade_without(call, i / KINDS - 1) : trade(call, NOBODY);
    MPI_Finalize();
}
