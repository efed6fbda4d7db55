TARGETS += $(OUT)/towline-launcher

$(OUT)/towline-launcher: launcher/launcher.c $(OUT)/libtowline-image.so
	$(CC) $(CFLAGS) -o $@ $< -L$(OUT) -ltowline-image -Wl,-rpath,'$$ORIGIN'
