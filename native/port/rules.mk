TARGETS += $(OUT)/towline-port

$(OUT)/towline-port: port/port.c port/port.h half.h
	$(CC) $(CFLAGS) -fPIE -pie -Wl,-z,now -o $@ $< -ldl
