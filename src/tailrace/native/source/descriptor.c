/* Reads a Fortran array descriptor for tailrace.f90, so that a section is put where it lies. */
#include <stddef.h>

#include "tailrace.h"

/* A dtype that embedded.py explains: the descriptor is not in this C compiler's format. */
#define FOREIGN_DESCRIPTOR (-1)
/* Not 0, which in a column's layout stands for the declared dtype. */
#define UNKNOWN_TYPE (-2)

#if __has_include(<ISO_Fortran_binding.h>)
#include <ISO_Fortran_binding.h>

static int dtype_of(CFI_type_t type) {
    /* Not a switch: a compiler may give one value to several of these names. */
    if (type == CFI_type_float) return TAILRACE_FLOAT32;
    if (type == CFI_type_double) return TAILRACE_FLOAT64;
    if (type == CFI_type_float_Complex) return TAILRACE_COMPLEX64;
    if (type == CFI_type_double_Complex) return TAILRACE_COMPLEX128;
    if (type == CFI_type_int8_t || type == CFI_type_signed_char) return TAILRACE_INT8;
    if (type == CFI_type_int16_t || type == CFI_type_short) return TAILRACE_INT16;
    if (type == CFI_type_int32_t || type == CFI_type_int) return TAILRACE_INT32;
    if (type == CFI_type_int64_t || type == CFI_type_long_long) return TAILRACE_INT64;
    if (type == CFI_type_Bool) return TAILRACE_BOOL;
    return UNKNOWN_TYPE;
}

const void *tailrace_describe(const CFI_cdesc_t *array, int rank, tailrace_layout *layout) {
    *layout = (tailrace_layout){.dtype = FOREIGN_DESCRIPTOR};
    if (array->version != CFI_VERSION || array->rank != rank) return NULL;
    layout->dtype = dtype_of(array->type);
    layout->ndim = rank;
    for (int axis = 0; axis < rank && axis < TAILRACE_MAX_DIMS; axis++) {
        /* gfortran gives an empty section such as x(2:0) a negative extent. */
        layout->shape[axis] = array->dim[axis].extent < 0 ? 0 : array->dim[axis].extent;
        layout->strides_bytes[axis] = array->dim[axis].sm;
    }
    return array->base_addr;
}

#else /* A C compiler with no Fortran beside it still builds the library. */

const void *tailrace_describe(const void *array, int rank, tailrace_layout *layout) {
    (void)array, (void)rank;
    *layout = (tailrace_layout){.dtype = FOREIGN_DESCRIPTOR};
    return NULL;
}

#endif
