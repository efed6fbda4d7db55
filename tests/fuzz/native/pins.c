/* The input is TOWLINE_PINNED's value and then an environment, separated by zero bytes. */
#include "harness.h"
#include "image/environment.c"

void *find_hidden(struct hidden_function *function) { abort(); }

int LLVMFuzzerTestOneInput(const char *data, size_t size) {
    char *text = terminated(data, size), *env[size + 1];
    size_t count = 0, kept = 0;
    for (char *at = text; (at += strlen(at) + 1) <= text + size;) env[count++] = at;
    env[count] = 0;
    strcpy(whole, "TOWLINE_PINNED="), memset(pins, 0, sizeof pins);
    set_up_pins(text);
    void *room = malloc(room_for_pins(env));
    char *const *result = with_pins(env, room);
    for (; result[kept]; kept++)
        if (kept < count) assert(result[kept] == env[kept] || is_search_path(result[kept]));
    assert(kept >= count);
    free(room), free(text);
    return 0;
}
