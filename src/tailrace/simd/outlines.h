/* An outline stands for an array that has yet to be put. Its address says which. See bridge/shortcut.py. */

#define OUTLINE_BIT 62
#define BLOCK_BITS 40

/* By block: how far its array lies from its outline. */
typedef struct {
    const char *bytes;
    Py_ssize_t size_bytes;
} Shifts;

/* Turns an address in an outline into that in its array, and leaves any other alone. Returns 0 with an error set. */
static int find_array(void **address, Shifts shifts) {
    uint64_t place = (uintptr_t)*address, block = (place >> BLOCK_BITS) - (1 << (OUTLINE_BIT - BLOCK_BITS)), shift;
    if (place >> OUTLINE_BIT != 1) return 1;
    if (block >= shifts.size_bytes / sizeof shift) return PyErr_SetString(PyExc_ValueError, "an outline has no array"), 0;
    memcpy(&shift, shifts.bytes + block * sizeof shift, sizeof shift);
    *address = (void *)(uintptr_t)(place + shift);
    return 1;
}
