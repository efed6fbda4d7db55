/* The input is TOWLINE_CPUID_MASK's value. */
#include "harness.h"
#include <signal.h>
#define sigaction(signal, action, old) (void)0
#include "image/cpuid.c"

static long pretend(long number, long a, long b, long c, long d, long e, long f) { return 0; }

int LLVMFuzzerTestOneInput(const char *data, size_t size) {
    size = strnlen(data, size);
    char *text = terminated(data, size);
    memset(hidden_bits, 0, sizeof hidden_bits);
    set_up_cpuid(text);
    int word = size % MASKED_WORDS;
    ucontext_t frame;
    greg_t *r = frame.uc_mcontext.gregs;
    unsigned short opcode = CPUID_OPCODE;
    r[REG_RIP] = (greg_t)&opcode, r[REG_RAX] = WORDS[word].leaf, r[REG_RCX] = WORDS[word].subleaf;
    assert(emulate_cpuid(&(siginfo_t){.si_code = SI_KERNEL}, &frame));
    assert(!(r[(int[]){REG_RAX, REG_RBX, REG_RCX, REG_RDX}[WORDS[word].reg]] & hidden_bits[word]));
    free(text);
    return 0;
}
