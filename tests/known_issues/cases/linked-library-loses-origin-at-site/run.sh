#!/bin/bash
# A plug-in is opened by a brought link to a library of the job, and its need lies beside the link. CONTROL=1: a copy.
. "$(dirname "$0")/../_lib/leads_lab.sh"
mkdir -p ../prefix/lib && lib=$top/prefix/lib
build() { cc -w -xc - "$@" || give_up "no compiler"; }
echo 'int seven() { return 7; }' | build -shared -fPIC -o "$lib/libdep.so"
echo 'int levels() { return seven(); }' | build -shared -fPIC -o libgrid.so -L"$lib" -ldep -Wl,-rpath,'$ORIGIN'
if is_control; then cp libgrid.so "$lib"; else ln -s "$PWD/libgrid.so" "$lib"; fi
echo 'int main(int count, char **words) { printf("result %d\n", ((int (*)())dlsym(dlopen(words[1], 2) ?: (puts(dlerror()), exit(1), NULL), "levels"))()); }' |
    build -include dlfcn.h -include stdlib.h -include stdio.h -o ../prefix/model
echo "$top/prefix/model $lib/libgrid.so" >go.sh
[ "$(sh go.sh)" = "result 7" ] || give_up "it fails without Towline"
start_lab 1 1 --gateways 1
said=$(timeout 60 towline run -n 1 --bring "$top/prefix" -- sh go.sh </dev/null)
echo "it printed: $said"
[ "$said" = "result 7" ]
