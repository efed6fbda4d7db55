TARGETS += $(OUT)/libtowline-fabric.so $(OUT)/libtowline-openmpi.so $(OUT)/abi/libmpich.so.12 $(OUT)/abi/libtowline-intel.so
FABRIC_SOURCES := $(filter-out fabric/abi/%,$(wildcard fabric/*.[ch] fabric/*/*.[ch]))

$(OUT)/libtowline-fabric.so: $(filter-out fabric/openmpi/%,$(FABRIC_SOURCES))
$(OUT)/libtowline-openmpi.so: $(filter-out fabric/mpich/%,$(FABRIC_SOURCES))
$(OUT)/libtowline-openmpi.so: private CFLAGS += -DFOR_OPEN_MPI
# In a tail call, a wrapper would write the words that it passes on back to its caller's frame. See ARGS in library.h.
$(OUT)/libtowline-fabric.so $(OUT)/libtowline-openmpi.so: private CFLAGS += -fno-optimize-sibling-calls
$(OUT)/libtowline-fabric.so $(OUT)/libtowline-openmpi.so: fabric/rules.mk files/stamp.h half.h port/port.h $(OUT)/libtowline-image.so
	$(CC) $(CFLAGS) $(SHARED) -flto=auto -fvisibility=hidden -ftls-model=initial-exec -o $@ $(filter %.c,$^) \
		-L$(OUT) -ltowline-image -Wl,-rpath,'$$ORIGIN' -ldl -lpthread

$(OUT)/abi/libtowline-intel.so: fabric/abi/intel.c
	mkdir -p $(@D)
	$(CC) $(CFLAGS) $(SHARED) -o $@ $< -ldl

# It must name libmpi.so.12 as a dependency, which is not installed at build time: an empty library stands in.
# Having a RUNPATH keeps a program's RPATH from supplying another libmpi.so.12.
$(OUT)/abi/libmpich.so.12: fabric/abi/libmpich.c fabric/rules.mk
	mkdir -p $(@D)
	$(CC) $(SHARED) -Wl,-soname,libmpi.so.12 -o $@.empty -x c /dev/null
	$(CC) $(CFLAGS) $(SHARED) -Wl,-soname,libmpich.so.12 -o $@ $< -Wl,--no-as-needed $@.empty \
		-Wl,--enable-new-dtags,-rpath,'$$ORIGIN'
	rm $@.empty
