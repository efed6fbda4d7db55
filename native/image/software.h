/* What the files that give a process the submitter's software share. pilot/software/ makes all their decisions. */
#ifndef TOWLINE_SOFTWARE_H
#define TOWLINE_SOFTWARE_H
#include "internal.h"

/* Where an answer that cannot change may already lie. */
enum kept { NEVER_KEPT, KEPT_AS_LINK, KEPT_AS_FILE };
enum { MOST_QUESTION_WORDS = 9 };

/* questions.c. `words` starts with the question's kind, and ends with a null pointer. Returns the length of the answer,
 * which ends in a zero byte; -ENOENT if the job has no such service; or another error for the program. */
long ask_about_software(const char *const *words, enum kept kept, char *answer, long room);
/* This node's path of the current directory, or an empty one. */
const char *current_directory(char *room, long bytes);

/* account.c */
void set_up_account(void);
int has_withheld_variables(void);

/* identity.c */
int is_loaders_argument(void);
void set_up_identity(int argc, char **argv, char **env);

/* python_lister.c */
extern TLS const char *python_lister; /* the module for which this thread opens a directory, if any */
/* Appends the name of the running module to `name`, if `caller` is in Python's interpreter. */
void name_calling_module(void *caller, char *name, size_t room);

/* submitter.c */
void set_up_submitters_paths(void);

/* library_paths.c */
void note_first_libraries(void);
void note_later_libraries(void);

/* dlopen.c */
void set_up_dlopen(const char *library_path);

#endif
