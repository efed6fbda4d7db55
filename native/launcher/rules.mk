TARGETS += $(OUT)/towline-launcher $(OUT)/towline-script $(OUT)/towline-queue-command $(OUT)/towline-relay

$(OUT)/towline-launcher: launcher/launcher.c launcher/asking.h $(OUT)/libtowline-image.so
	$(CC) $(CFLAGS) -o $@ $< -L$(OUT) -ltowline-image -Wl,-rpath,'$$ORIGIN'

$(OUT)/towline-script: launcher/script.c files/batch_script.h $(OUT)/libtowline-image.so
	$(CC) $(CFLAGS) -o $@ $<

$(OUT)/towline-queue-command: launcher/queue_command.c launcher/asking.h $(OUT)/libtowline-image.so
	$(CC) $(CFLAGS) -o $@ $< -L$(OUT) -ltowline-image -Wl,-rpath,'$$ORIGIN'

$(OUT)/towline-relay: launcher/relay.c files/batch_script.h $(OUT)/libtowline-image.so
	$(CC) $(CFLAGS) -o $@ $<
