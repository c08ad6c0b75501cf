# `make install-c` installs the library and the header that C and Go programs need, and `make install-java` the jar.

PREFIX ?= /usr/local
CARGO_TARGET_DIR ?= ../target
JAVA_HOME ?= $(shell java -XshowSettings:properties -version 2>&1 | sed -n 's/^ *java.home = //p')
# Another value names a library that is already built.
STATIC_LIBRARY ?= $(release_library)

release_library = $(CARGO_TARGET_DIR)/release/libvsrlog_c.a
include_directory = ../crates/vsrlog-c/include
class_directory = $(CARGO_TARGET_DIR)/java

ifeq ($(shell uname -s),Darwin)
jni_options = -I"$(JAVA_HOME)/include/darwin" -Wl,-dead_strip -o "$(class_directory)/vsrlog/libvsrlog_jni.dylib"
else
jni_options = -I"$(JAVA_HOME)/include/linux" -s -Wl,--gc-sections,--exclude-libs,ALL,-z,defs -lm -ldl -pthread \
	-o "$(class_directory)/vsrlog/libvsrlog_jni.so"
endif

.PHONY: install-c install-java $(release_library)

install-c: $(STATIC_LIBRARY)
	install -d "$(PREFIX)/include" "$(PREFIX)/lib"
	install -m 644 $(include_directory)/vsrlog.h "$(PREFIX)/include"
	install -m 644 "$(STATIC_LIBRARY)" "$(PREFIX)/lib/libvsrlog_c.a"

install-java: $(STATIC_LIBRARY)
	rm -rf "$(class_directory)"
	"$(JAVA_HOME)/bin/javac" --release 17 -Xlint:all -Xdoclint:all,-missing -Werror -d "$(class_directory)" \
		java/src/vsrlog/*.java java/generated/vsrlog/*.java
	$(CC) -O2 -Wall -Werror -fPIC -shared -I$(include_directory) -I"$(JAVA_HOME)/include" \
		java/vsrlog_jni.c "$(STATIC_LIBRARY)" $(jni_options)
	install -d "$(PREFIX)/share/java"
	"$(JAVA_HOME)/bin/jar" --create --file "$(PREFIX)/share/java/vsrlog.jar" -C "$(class_directory)" .

$(release_library):
	cargo build --release --locked -p vsrlog-c --target-dir "$(CARGO_TARGET_DIR)"
