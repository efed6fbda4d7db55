#!/bin/bash
# An installed library is a link to one that the job rebuilds, and opens a plug-in by $ORIGIN. CONTROL=1: no rebuild.
. "$(dirname "$0")/../_lib/scripts_one_machine.sh"
mkdir -p ../prefix/lib && lib=$top/prefix/lib
build() { cc -w -xc - "$@" || give_up "no compiler"; }
echo 'int seven;' | build -shared -o "$lib/libplug.so"
for name in libgrid new; do
    echo "int $name; int levels() { return dlopen(\"libplug.so\", 1) ? 7 : 0; }" |
        build -include dlfcn.h -shared -fPIC -o $name.so -Wl,-rpath,'$ORIGIN'
done
ln -s "$PWD/libgrid.so" "$lib"
echo 'int main() { printf("result %d\n", levels()); }' | build -o ../prefix/model -L"$lib" -lgrid -Wl,-rpath,"$lib"
[ "$(../prefix/model)" = "result 7" ] || give_up "it fails without Towline"
run -n 1 -- sh -c "$(is_control || echo 'cp new.so libgrid.so;') $top/prefix/model"
grep -q "^result 7" "$said" && right "the library found its plug-in"
wrong "the library did not find its plug-in"
