TARGETS += $(OUT)/libtowline-profile.so

$(OUT)/libtowline-profile.so: profile/watch.c
	$(CC) $(CFLAGS) $(SHARED) -o $@ $<
