TARGETS += $(OUT)/libtowline-image.so $(OUT)/towline-restorer

# initfirst: other libraries' constructors already set signal handlers and ask what the processor can do.
$(OUT)/libtowline-image.so: $(filter-out image/restorer.c,$(wildcard image/*.c image/*.h)) half.h fabric/cell.h
	$(CC) $(CFLAGS) $(SHARED) -U_FORTIFY_SOURCE -fvisibility=hidden -Wl,-z,initfirst -Wl,-soname,libtowline-image.so \
		-o $@ $(filter %.c,$^) -ldl -pthread

# The address is RESTORER_START in pilot/process/layout.py.
$(OUT)/towline-restorer: image/restorer.c image/remote_process.h image/syscall.h
	$(CC) $(CFLAGS) -ffreestanding -nostdlib -fno-stack-protector -fPIE -static -no-pie -Wl,--no-relax \
		-Wl,-Ttext-segment=0x200000000000 -o $@ $<
