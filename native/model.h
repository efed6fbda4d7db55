/* For the success check (pilot/lead/success.py), which calls a process that has begun MPI "the model". */
#ifndef TOWLINE_MODEL_H
#define TOWLINE_MODEL_H
#include "shim.h"

EXPORT extern int shim_is_model;
EXPORT void shim_begin_model(void);
void announce_child_end(void);

#endif
