# Builds the C that runs inside a rank. Each folder's rules.mk adds its outputs to TARGETS.
OUT := ../src/towline/_native
CFLAGS ?= -O2
CFLAGS += -std=gnu11 -D_GNU_SOURCE -Wall -I.
SHARED := -fPIC -shared -Wl,-z,now

.DEFAULT_GOAL := all
include $(wildcard */rules.mk)

all: $(TARGETS)
$(TARGETS): shim.h model.h levels.h | $(OUT)
levels.h: ../src/towline/protocol/levels.py
	sed -nE 's/^    ([A-Z_0-9]+) = ([0-9]+).*/#define SINCE_\1 \2/p' $< > $@
$(OUT):
	mkdir -p $@
clean:
	rm -rf $(OUT) levels.h
.PHONY: all clean
