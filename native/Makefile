# Builds the C that runs inside a rank. Each folder's rules.mk adds its outputs to TARGETS.
OUT := ../src/towline/_native
CFLAGS ?= -O2
CFLAGS += -std=gnu11 -D_GNU_SOURCE -Wall -I.
SHARED := -fPIC -shared -Wl,-z,now

.DEFAULT_GOAL := all
include $(wildcard */rules.mk)

all: $(TARGETS)
$(TARGETS): shim.h layout.h | $(OUT)
$(OUT):
	mkdir -p $@
clean:
	rm -rf $(OUT)
.PHONY: all clean
