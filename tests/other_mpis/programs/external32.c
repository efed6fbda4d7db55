/* external32 pack|view FIRST [COUNT]. Prints the bytes that some of the types below have in external32. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

static MPI_Datatype record_of(MPI_Datatype first, MPI_Datatype second) {
    MPI_Datatype type;
    MPI_Type_create_struct(2, (int[]){1, 1}, (MPI_Aint[]){0, 8}, (MPI_Datatype[]){first, second}, &type);
    MPI_Type_commit(&type);
    return type;
}

static MPI_Datatype two_of(MPI_Datatype element) {
    MPI_Datatype inner, type;
    MPI_Type_contiguous(1, element, &inner);
    MPI_Type_vector(2, 1, 2, inner, &type);
    MPI_Type_commit(&type);
    return type;
}

#define NAMED(type) {#type, type}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    struct { const char *name; MPI_Datatype type; } types[] = {
        NAMED(MPI_CHAR), NAMED(MPI_SHORT), NAMED(MPI_INT), NAMED(MPI_LONG_LONG), NAMED(MPI_FLOAT), NAMED(MPI_DOUBLE),
        NAMED(MPI_UINT64_T), NAMED(MPI_INTEGER), NAMED(MPI_REAL), NAMED(MPI_DOUBLE_PRECISION), NAMED(MPI_REAL8),
        NAMED(MPI_LOGICAL), NAMED(MPI_CHARACTER), NAMED(MPI_COMPLEX8), NAMED(MPI_COMPLEX16), NAMED(MPI_C_FLOAT_COMPLEX),
        NAMED(MPI_C_DOUBLE_COMPLEX), NAMED(two_of(MPI_DOUBLE)), NAMED(record_of(MPI_DOUBLE, MPI_DOUBLE)),
        NAMED(MPI_LONG), NAMED(MPI_UNSIGNED_LONG), NAMED(MPI_WCHAR), NAMED(MPI_C_BOOL), NAMED(MPI_AINT), NAMED(MPI_OFFSET),
        NAMED(MPI_COUNT), NAMED(MPI_REAL16), NAMED(MPI_INTEGER8), NAMED(MPI_BYTE), NAMED(MPI_2INT), NAMED(MPI_2REAL),
        NAMED(MPI_COMPLEX), NAMED(MPI_DOUBLE_COMPLEX), NAMED(two_of(MPI_COMPLEX)), NAMED(MPI_LONG_DOUBLE),
        NAMED(MPI_C_LONG_DOUBLE_COMPLEX), NAMED(MPI_COMPLEX32), NAMED(MPI_CXX_FLOAT_COMPLEX), NAMED(MPI_CXX_DOUBLE_COMPLEX),
        NAMED(MPI_CXX_LONG_DOUBLE_COMPLEX), NAMED(record_of(MPI_DOUBLE, MPI_INT)), NAMED(record_of(MPI_FLOAT, MPI_INT)),
        NAMED(MPI_DOUBLE_INT), NAMED(MPI_FLOAT_INT),
    };
    int first = atoi(argv[2]), count = argc > 3 ? atoi(argv[3]) : 1;
    for (int i = first; i < first + count && i < (int)(sizeof types / sizeof *types); i++) {
        unsigned char in[128], out[128] = {0};
        MPI_Aint bytes = 0;
        for (int at = 0; at < 128; at++) in[at] = 0x80 | (at * 7 + 1) % 64;
        if (!strcmp(argv[1], "pack")) {
            MPI_Pack_external("external32", in, 1, types[i].type, out, sizeof out, &bytes);
        } else {
            MPI_File file;
            MPI_File_open(MPI_COMM_SELF, "data", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
            MPI_File_set_view(file, 0, types[i].type, types[i].type, "external32", MPI_INFO_NULL);
            MPI_File_write(file, in, 1, types[i].type, MPI_STATUS_IGNORE);
            MPI_File_close(&file);
            FILE *written = fopen("data", "rb");
            bytes = fread(out, 1, sizeof out, written);
            fclose(written);
            remove("data");
        }
        printf("%s ", types[i].name);
        for (int at = 0; at < bytes; at++) printf("%02x", out[at]);
        printf("\n");
    }
    return MPI_Finalize();
}
