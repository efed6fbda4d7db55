/* Finds out which system call a signal has interrupted.
 *
 * The signal's frame holds the call's arguments, but its result has overwritten its number. So the instructions before
 * the `syscall` are read backwards, following the number from register to register, until it is a constant or lies in a
 * place that still holds it. Anything that is not understood gives UNKNOWN_CALL, never a guess.
 * tests/image/test_call_number.py checks every system call of the C library against a disassembler. */
#include "internal.h"

enum { LOOK_BACK_BYTES = 96, PAGE_BYTES = 4096 };
enum { RAX, RCX, RDX, RBX, RSP, RBP, RSI, RDI, R11 = 11, NOWHERE = -1 };
static const int IN_FRAME[16] = {REG_RAX, REG_RCX, REG_RDX, REG_RBX, REG_RSP, REG_RBP, REG_RSI, REG_RDI,
                                 REG_R8,  REG_R9,  REG_R10, REG_R11, REG_R12, REG_R13, REG_R14, REG_R15};

/* What an instruction does to the general registers. REG and RM are the two fields of its ModRM byte. */
enum effect { NOTHING, WRITES_REG, WRITES_RM, WRITES_RAX, WRITES_NAMED, PUSHES, POPS, ANYTHING };
enum { MODRM = 1, BYTE = 2, IMM8 = 4, IMM32 = 8, TWO_BYTES = 0x0f00 };

/* The arithmetic opcodes below 0x40 are regular, and are worked out in form_of. */
static const struct form {
    unsigned short first, last;
    unsigned char operands, effect;
} FORMS[] = {
    {0x50, 0x57, 0, PUSHES},
    {0x58, 0x5f, 0, POPS},
    {0x63, 0x63, MODRM, WRITES_REG},
    {0x68, 0x68, IMM32, PUSHES},
    {0x6a, 0x6a, IMM8, PUSHES},
    {0x70, 0x7f, IMM8, NOTHING},
    {0x80, 0x80, MODRM | BYTE | IMM8, WRITES_RM},
    {0x81, 0x81, MODRM | IMM32, WRITES_RM},
    {0x83, 0x83, MODRM | IMM8, WRITES_RM},
    {0x84, 0x85, MODRM, NOTHING},
    {0x86, 0x87, MODRM, ANYTHING},
    {0x88, 0x88, MODRM | BYTE, WRITES_RM},
    {0x89, 0x89, MODRM, WRITES_RM},
    {0x8a, 0x8a, MODRM | BYTE, WRITES_REG},
    {0x8b, 0x8b, MODRM, WRITES_REG},
    {0x8d, 0x8d, MODRM, WRITES_REG},
    {0x90, 0x90, 0, NOTHING},
    {0x98, 0x99, 0, ANYTHING},
    {0xa8, 0xa8, IMM8, NOTHING},
    {0xa9, 0xa9, IMM32, NOTHING},
    {0xb8, 0xbf, IMM32, WRITES_NAMED},
    {0xc0, 0xc0, MODRM | BYTE | IMM8, WRITES_RM},
    {0xc1, 0xc1, MODRM | IMM8, WRITES_RM},
    {0xc3, 0xc3, 0, ANYTHING},
    {0xc6, 0xc6, MODRM | BYTE | IMM8, WRITES_RM},
    {0xc7, 0xc7, MODRM | IMM32, WRITES_RM},
    {0xc9, 0xc9, 0, ANYTHING},
    {0xd1, 0xd1, MODRM, WRITES_RM},
    {0xd3, 0xd3, MODRM, WRITES_RM},
    {0xe8, 0xe9, IMM32, ANYTHING},
    {0xeb, 0xeb, IMM8, ANYTHING},
    {0xf4, 0xf4, 0, ANYTHING},
    {0xf6, 0xf6, MODRM | BYTE, ANYTHING}, /* these three are several instructions each, told apart in decode */
    {0xf7, 0xf7, MODRM, ANYTHING},
    {0xff, 0xff, MODRM, ANYTHING},
    {0x0f05, 0x0f05, 0, ANYTHING},
    {0x0f10, 0x0f17, MODRM, NOTHING},
    {0x0f1e, 0x0f1f, MODRM, NOTHING},
    {0x0f28, 0x0f29, MODRM, NOTHING},
    {0x0f40, 0x0f4f, MODRM, WRITES_REG},
    {0x0f57, 0x0f57, MODRM, NOTHING},
    {0x0f60, 0x0f6f, MODRM, NOTHING},
    {0x0f7e, 0x0f7e, MODRM, ANYTHING},
    {0x0f7f, 0x0f7f, MODRM, NOTHING},
    {0x0f80, 0x0f8f, IMM32, NOTHING},
    {0x0f90, 0x0f9f, MODRM | BYTE, WRITES_RM},
    {0x0faf, 0x0faf, MODRM, WRITES_REG},
    {0x0fb0, 0x0fb1, MODRM, ANYTHING},
    {0x0fb6, 0x0fb7, MODRM, WRITES_REG},
    {0x0fbe, 0x0fbf, MODRM, WRITES_REG},
    {0x0fd6, 0x0fd6, MODRM, NOTHING},
    {0x0fef, 0x0fef, MODRM, NOTHING},
};

struct instruction {
    int length, opcode, effect;
    int reg, rm; /* rm is NOWHERE for an operand in memory */
    int written; /* a register, or NOWHERE */
    int is_narrow; /* it works on 8 or 16 bits */
    int is_on_stack; /* the operand in memory is at %rsp + displacement */
    long displacement, immediate;
};

static struct form form_of(int opcode) {
    if (opcode < 0x40 && opcode % 8 < 6) {
        int compares = opcode >= 0x38;
        int width = opcode % 2 ? 0 : BYTE;
        if (opcode % 8 >= 4) return (struct form){0, 1, width ? IMM8 : IMM32, compares ? NOTHING : WRITES_RAX};
        return (struct form){0, 1, MODRM | width, compares ? NOTHING : opcode & 2 ? WRITES_REG : WRITES_RM};
    }
    for (const struct form *form = FORMS; form < FORMS + sizeof FORMS / sizeof *FORMS; form++)
        if (form->first <= opcode && opcode <= form->last) return *form;
    return (struct form){0};
}

static long take_number(const unsigned char **at, int bytes) {
    long number = 0;
    memcpy(&number, *at, bytes);
    *at += bytes;
    return bytes ? (long)((unsigned long)number << (64 - 8 * bytes)) >> (64 - 8 * bytes) : 0;
}

static const unsigned char *decode_modrm(const unsigned char *at, int rex, struct instruction *found) {
    int mode = *at >> 6;
    int base = *at & 7;
    found->reg = (*at >> 3 & 7) | (rex & 4) << 1;
    found->rm = mode == 3 ? base | (rex & 1) << 3 : NOWHERE;
    at++;
    if (mode != 3 && base == RSP) {
        found->is_on_stack = *at == 0x24 && !(rex & 3);
        base = *at++ & 7;
    }
    found->displacement = take_number(&at, mode == 1 ? 1 : mode == 2 || (mode == 0 && base == RBP) ? 4 : 0);
    return at;
}

/* Reads up to 20 bytes. The length is 0 if the instruction is not one of FORMS. */
static struct instruction decode(const unsigned char *start) {
    struct instruction found = {.rm = NOWHERE, .written = NOWHERE};
    const unsigned char *at = start;
    int has_segment = 0;
    for (; at < start + 4 && memchr("\x2e\x3e\x64\x65\x66\xf0\xf2\xf3", *at, 8); at++) {
        found.is_narrow |= *at == 0x66;
        has_segment |= *at == 0x64 || *at == 0x65;
    }
    int rex = (*at & 0xf0) == 0x40 ? *at++ : 0;
    int opcode = *at++;
    if (opcode == 0x0f) opcode = TWO_BYTES | *at++;
    struct form form = form_of(opcode);
    if (!form.last) return found;
    if (form.operands & MODRM) at = decode_modrm(at, rex, &found);
    int variant = found.reg & 7;
    if ((opcode == 0x80 || opcode == 0x81 || opcode == 0x83) && variant == 7) form.effect = NOTHING; /* cmp */
    if ((opcode == 0xf6 || opcode == 0xf7) && variant < 4) { /* test; not and neg */
        form.effect = variant < 2 ? NOTHING : WRITES_RM;
        if (variant < 2) form.operands |= opcode == 0xf6 ? IMM8 : IMM32;
    }
    if (opcode == 0xff && variant < 2) form.effect = WRITES_RM; /* inc and dec */
    if (opcode == 0xff && variant == 6) form.effect = PUSHES;
    if (opcode == 0x90 && rex & 1) form.effect = ANYTHING; /* an exchange with %r8 */
    int wide_bytes = form.effect == WRITES_NAMED && rex & 8 ? 8 : found.is_narrow ? 2 : 4;
    found.immediate = take_number(&at, form.operands & IMM8 ? 1 : form.operands & IMM32 ? wide_bytes : 0);
    if (form.effect == WRITES_REG) found.written = found.reg;
    if (form.effect == WRITES_RM) found.written = found.rm;
    if (form.effect == WRITES_RAX) found.written = RAX;
    if (form.effect == WRITES_NAMED || form.effect == POPS) found.written = (opcode & 7) | (rex & 1) << 3;
    if (form.operands & BYTE && !rex && found.written != NOWHERE) found.written &= 3; /* %ah to %bh */
    found.is_on_stack &= !has_segment;
    found.opcode = opcode;
    found.effect = form.effect;
    found.length = at - start;
    return found;
}

int is_readable(unsigned long address) {
    /* The kernel reads the set before it objects to the first argument. */
    return address >= PAGE_BYTES && SYS(rt_sigprocmask, -1, address & -8L, 0, 8) == -EINVAL;
}

/* The instructions that end at an address. */
struct listing {
    unsigned char code[LOOK_BACK_BYTES + 20];
    unsigned char starts[LOOK_BACK_BYTES];
    int count;
    unsigned long address; /* of the code */
};

/* Decoding that starts inside an instruction falls into step after a few more, so the earliest start is the safest. */
static void list_before(unsigned long end, struct listing *listing) {
    int bytes = is_readable(end - LOOK_BACK_BYTES) ? LOOK_BACK_BYTES : (end - 1) % PAGE_BYTES + 1;
    *listing = (struct listing){.address = end - bytes};
    memcpy(listing->code, (void *)listing->address, bytes);
    for (int first = 0; first < bytes; first++) {
        int at = first;
        listing->count = 0;
        for (int length; at < bytes && (length = decode(listing->code + at).length); at += length)
            listing->starts[listing->count++] = at;
        if (at == bytes) return;
    }
    listing->count = 0;
}

/* The call that entered a function at `entry`, if `stack` points to the address that it returns to; or 0. */
static unsigned long caller_of(unsigned long entry, unsigned long stack) {
    unsigned long back = is_readable(stack) ? *(unsigned long *)stack : 0;
    if (!is_readable(back) || !is_readable(back - 5) || *(unsigned char *)(back - 5) != 0xe8) return 0;
    int distance;
    memcpy(&distance, (void *)(back - 4), sizeof distance);
    return back + distance == entry ? back - 5 : 0;
}

long call_number(const greg_t *registers) {
    unsigned long stack = registers[REG_RSP];
    unsigned overwritten = 1 << RAX | 1 << RCX | 1 << R11;
    int wanted = RAX;
    int has_left_function = 0;
    struct listing listing;
    list_before(registers[REG_RIP] - SYSCALL_BYTES, &listing);
    while (listing.count) {
        int start = listing.starts[--listing.count];
        struct instruction step = decode(listing.code + start);
        unsigned long caller = has_left_function ? 0 : caller_of(listing.address + start + step.length, stack);
        if (caller) { /* glibc from 2.41 passes the number to one function that makes all cancellable calls */
            has_left_function = 1;
            stack += 8;
            list_before(caller, &listing);
            continue;
        }
        if (step.effect == ANYTHING) break;
        if (step.effect == PUSHES) stack += 8;
        if (step.effect == POPS) stack -= 8;
        if (step.written == RSP) { /* only adding and subtracting a constant can be undone */
            if ((step.opcode != 0x81 && step.opcode != 0x83) || (step.reg != 0 && step.reg != 5)) break;
            stack += step.reg ? step.immediate : -step.immediate;
        }
        if (step.written != NOWHERE) overwritten |= 1 << step.written;
        if (step.written != wanted) continue;
        if (step.is_narrow) break;
        if (step.effect == WRITES_NAMED || step.opcode == 0xc7) return step.immediate;
        if ((step.opcode == 0x31 || step.opcode == 0x33) && step.reg == step.rm) return 0;
        if (step.opcode != 0x89 && step.opcode != 0x8b && step.opcode != 0x63) break;
        if (step.is_on_stack && is_readable(stack + step.displacement)) return *(int *)(stack + step.displacement);
        wanted = step.opcode == 0x89 ? step.reg : step.rm;
        if (wanted == NOWHERE) break;
        if (!(overwritten >> wanted & 1)) return (int)registers[IN_FRAME[wanted]];
    }
    return UNKNOWN_CALL;
}
