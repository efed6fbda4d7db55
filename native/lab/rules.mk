TARGETS += $(OUT)/libtowline-failing-reads.so

$(OUT)/libtowline-failing-reads.so: lab/failing_reads.c
	$(CC) $(CFLAGS) $(SHARED) -U_FORTIFY_SOURCE -o $@ $< -ldl
