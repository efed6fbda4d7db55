TARGETS += $(OUT)/libtowline-disk-faults.so

$(OUT)/libtowline-disk-faults.so: lab/disk_faults.c
	$(CC) $(CFLAGS) $(SHARED) -U_FORTIFY_SOURCE -o $@ $< -ldl -pthread
