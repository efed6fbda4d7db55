TARGETS += $(OUT)/libtowline-files.so $(OUT)/libtowline-file-table.so

# GCC would clear each `struct call` with `rep stos`, which costs 35 ns. Other compilers lack the option.
ZEROING_OPTION := -mmemset-strategy=vector_loop:512:noalign,libcall:-1:noalign
QUICK_ZEROING := $(shell $(CC) $(ZEROING_OPTION) -E -x c /dev/null > /dev/null 2>&1 && echo $(ZEROING_OPTION))

$(OUT)/libtowline-files.so: $(filter-out files/staging.c,$(wildcard files/*.c files/*.h)) files/versions.map $(OUT)/libtowline-image.so
	$(CC) $(CFLAGS) $(SHARED) -fvisibility=hidden -fasynchronous-unwind-tables -fno-plt -flto=auto -flto-partition=one $(QUICK_ZEROING) -o $@ \
		$(filter %.c,$^) -L$(OUT) -ltowline-image -Wl,--version-script=files/versions.map -Wl,-rpath,'$$ORIGIN'

# The proxy takes the same locks and fills the same table, through ctypes.
$(OUT)/libtowline-file-table.so: files/file_table.c files/staging.c files/file_table.h image/syscall.h
	$(CC) $(CFLAGS) $(SHARED) -o $@ $(filter %.c,$^)
