TARGETS += $(OUT)/libtowline-pages.so

# The proxy calls it through ctypes. journal/changed-pages.md has the profile that puts it in C.
$(OUT)/libtowline-pages.so: $(wildcard pages/*.c pages/*.h)
	$(CC) $(CFLAGS) -O3 -fwrapv $(SHARED) -fvisibility=hidden -o $@ $(filter %.c,$^)
