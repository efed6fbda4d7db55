/* Uneven traffic between all ranks. Every message is checked for its place in its pair's order, its size and its
 * contents. Ranks dawdle before they receive, so there are nearly always messages in flight. */
#include "check.h"

enum { MAX_BURST = 12, MAX_WORDS = 700000 };

static uint64_t key(int from, int to, uint64_t number) { return mix(mix(from * 4099 + to) + number); }
static int burst(int from, int to, int round) { return key(from, to, ~(uint64_t)round) % MAX_BURST; }

static int words(uint64_t key) {
    int limit = key % 97 == 0 ? MAX_WORDS : key % 7 == 0 ? 30000 : key % 2 ? 400 : 4;
    return (key >> 12) % limit;
}

int main(void) {
    join(MPI_THREAD_SINGLE);
    uint64_t *sent = calloc(ranks, 8), *received = calloc(ranks, 8), *in = malloc(8 * MAX_WORDS);
    uint64_t **buffers = malloc(ranks * MAX_BURST * sizeof *buffers);
    MPI_Request *requests = malloc(ranks * MAX_BURST * sizeof *requests);
    MPI_Status status;
    int round = 0;
    do {
        int sends = 0, expected = 0, count;
        for (int peer = 0; peer < ranks; peer++) {
            expected += burst(peer, me, round);
            for (int i = burst(me, peer, round); i; i--, sends++) {
                uint64_t k = key(me, peer, sent[peer]++), *out = buffers[sends] = malloc(8 * words(k) + 1);
                for (int w = 0, n = words(k); w < n; w++) out[w] = k + w;
                MPI_Isend(out, words(k), MPI_UINT64_T, peer, k % 1000, WORLD, &requests[sends]);
            }
        }
        usleep(key(me, me, round) % 4000);
        while (expected--) {
            MPI_Recv(in, MAX_WORDS, MPI_UINT64_T, MPI_ANY_SOURCE, MPI_ANY_TAG, WORLD, &status);
            uint64_t k = key(status.MPI_SOURCE, me, received[status.MPI_SOURCE]++);
            MPI_Get_count(&status, MPI_UINT64_T, &count);
            CHECK(count == words(k) && status.MPI_TAG == (int)(k % 1000));
            for (int w = 0; w < count; w++) CHECK(in[w] == k + w);
        }
        for (int i = 0; i < sends; i++) MPI_Wait(&requests[i], &status), free(buffers[i]);
        MPI_Barrier(WORLD);
        round++;
    } while (go_on());
    int stray;
    MPI_Iprobe(MPI_ANY_SOURCE, MPI_ANY_TAG, WORLD, &stray, &status);
    CHECK(!stray);
    MPI_Finalize();
}
