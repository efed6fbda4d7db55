TARGETS += $(OUT)/libtowline-files.so $(OUT)/libtowline-file-table.so

$(OUT)/libtowline-files.so: $(filter-out files/staging.c,$(wildcard files/*.c files/*.h)) $(OUT)/libtowline-image.so
	$(CC) $(CFLAGS) $(SHARED) -fvisibility=hidden -fasynchronous-unwind-tables -fno-plt -flto=auto -o $@ \
		$(filter %.c,$^) -L$(OUT) -ltowline-image -Wl,-rpath,'$$ORIGIN'

# The proxy takes the same locks and fills the same table, through ctypes.
$(OUT)/libtowline-file-table.so: files/file_table.c files/staging.c files/file_table.h image/syscall.h
	$(CC) $(CFLAGS) $(SHARED) -o $@ $(filter %.c,$^)
