/* Pins a size that Python relies on. The build fails if the C changes it, and tests/install/test_layouts.py if Python
 * does. `mirror` is the full name of the struct.Struct, ctypes structure or NumPy type. */
#ifndef SIZE_IN_PYTHON
#define SIZE_IN_PYTHON(size_in_c, bytes, mirror) _Static_assert((size_in_c) == (bytes), "differs from " #mirror)
#endif
