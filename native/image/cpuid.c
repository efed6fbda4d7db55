/* Hides the processor's features beyond the job's baseline from every library that asks, where the processor can
 * make CPUID fault. The proxy chooses the bits (see baseline.py). */
#include "internal.h"
#include <asm/prctl.h>
#include <cpuid.h>

enum { CPUID_OPCODE = 0xa20f, MASKED_WORDS = 6 };
/* In the order of CPUID_WORDS in baseline.py. Registers count from EAX. */
static const struct {
    unsigned leaf, subleaf, reg;
} WORDS[MASKED_WORDS] = {{1, 0, 2}, {7, 0, 1}, {7, 0, 2}, {7, 0, 3}, {7, 1, 0}, {0x80000001, 0, 2}};
static unsigned hidden_bits[MASKED_WORDS];
int cpuid_masked;

/* Faulting slows context switches, so it stays off on a processor that has nothing to hide. */
void mask_cpuid(void) {
    unsigned shown = 0, answer[4];
    for (int i = 0; cpuid_masked && i < MASKED_WORDS; i++) {
        __cpuid_count(WORDS[i].leaf, WORDS[i].subleaf, answer[0], answer[1], answer[2], answer[3]);
        shown |= answer[WORDS[i].reg] & hidden_bits[i];
    }
    if (shown) SYS(arch_prctl, ARCH_SET_CPUID, 0);
}

int emulate_cpuid(const siginfo_t *info, ucontext_t *frame) {
    greg_t *r = frame->uc_mcontext.gregs;
    if (info->si_code != SI_KERNEL || *(unsigned short *)r[REG_RIP] != CPUID_OPCODE) return 0;
    unsigned leaf = r[REG_RAX], subleaf = r[REG_RCX], answer[4];
    SYS(arch_prctl, ARCH_SET_CPUID, 1);
    __cpuid_count(leaf, subleaf, answer[0], answer[1], answer[2], answer[3]);
    SYS(arch_prctl, ARCH_SET_CPUID, 0);
    for (int i = 0; i < MASKED_WORDS; i++)
        if (WORDS[i].leaf == leaf && (leaf != 7 || WORDS[i].subleaf == subleaf))
            answer[WORDS[i].reg] &= ~hidden_bits[i];
    r[REG_RAX] = answer[0], r[REG_RBX] = answer[1], r[REG_RCX] = answer[2], r[REG_RDX] = answer[3];
    r[REG_RIP] += 2;
    return 1;
}

/* `mask` is the words in hexadecimal, each followed by a comma. */
void set_up_cpuid(const char *mask) {
    if (!mask) return;
    for (int i = 0; i < MASKED_WORDS && *mask; i++, mask += !!*mask) hidden_bits[i] = strtoul(mask, (char **)&mask, 16);
    cpuid_masked = 1;
    sigaction(SIGSEGV, &(struct sigaction){.sa_handler = SIG_DFL}, 0);
    SYS(rt_sigprocmask, SIG_UNBLOCK, &(long){BIT(SIGSEGV)}, 0, sizeof(long));
    mask_cpuid();
}
