/* A plug-in of drifter.c. Each is built with a STAGE of its own, and counts its calls. */
static unsigned long calls;

unsigned long advance(unsigned long value) { return value * (2 * STAGE + 1) + ++calls; }
