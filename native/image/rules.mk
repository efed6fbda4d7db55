TARGETS += $(OUT)/libtowline-image.so

$(OUT)/libtowline-image.so: $(wildcard image/*.c image/*.h)
	$(CC) $(CFLAGS) $(SHARED) -fvisibility=hidden -Wl,-soname,libtowline-image.so -o $@ $(filter %.c,$^)
