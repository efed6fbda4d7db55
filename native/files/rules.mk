TARGETS += $(OUT)/libtowline-files.so $(OUT)/libtowline-board.so

$(OUT)/libtowline-files.so: $(wildcard files/*.c files/*.h) $(OUT)/libtowline-image.so
	$(CC) $(CFLAGS) $(SHARED) -fvisibility=hidden -fasynchronous-unwind-tables -o $@ \
		$(filter %.c,$^) -L$(OUT) -ltowline-image -Wl,-rpath,'$$ORIGIN'

# The proxy takes the same locks and fills the same table, through ctypes.
$(OUT)/libtowline-board.so: files/board.c files/board.h
	$(CC) $(CFLAGS) $(SHARED) -o $@ $<
