/* What a process tells the proxy so that it can judge how a job or a step has ended. */
#ifndef TOWLINE_MODEL_H
#define TOWLINE_MODEL_H
#include "shim.h"

/* The success check (pilot/lead/success/check.py) calls a process that has begun MPI "the model". */
EXPORT extern int shim_is_model;
EXPORT void shim_begin_model(void);
void announce_child_end(void);
void announce_program(char **argv);
EXPORT void shim_announce_static(const char *path);

EXPORT void shim_leave_note(const char *what, int number);

#endif
