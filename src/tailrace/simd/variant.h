/* The loops for one instruction set: LANES floats in a register, and registers for 3 * BAND sums. */

#define TYPED(name) VARIANT(name##32)
#define REAL float
#define KEY int32_t
#define UNSIGNED uint32_t
#define KEY_MAX INT32_MAX
#include "moments.h"
#include "survey.h"
#include "pack.h"
#include "fold.h"
#undef TYPED
#undef REAL
#undef KEY
#undef UNSIGNED
#undef KEY_MAX

#define TYPED(name) VARIANT(name##64)
#define REAL double
#define KEY int64_t
#define UNSIGNED uint64_t
#define KEY_MAX INT64_MAX
#include "moments.h"
#include "survey.h"
#include "pack.h"
#include "fold.h"
#undef TYPED
#undef REAL
#undef KEY
#undef UNSIGNED
#undef KEY_MAX

#include "basis.h"
#include "bins.h"
#include "fourier.h"
#include "eigen.h"
#include "instruction_types.h"

TARGET static void VARIANT(to_single)(char *to, const char *stretch, Py_ssize_t size) {
    typedef double __attribute__((may_alias, aligned(1))) Unaligned;
    for (Py_ssize_t i = 0; i < size; i++)
        ((float *)to)[i] = ((const Unaligned *)stretch)[i];
}

static const Loops VARIANT(loops) = {
    VARIANT(survey32),  VARIANT(survey64),
    VARIANT(add_rows32), VARIANT(add_rows64), VARIANT(project),  VARIANT(decode),
    VARIANT(encode),    VARIANT(to_half32), VARIANT(to_half64), VARIANT(to_single),
    VARIANT(fold32),    VARIANT(fold64),    VARIANT(place_on_axis), VARIANT(place_labels),
    VARIANT(transform), VARIANT(leading),
    VARIANT(to_codes32),    VARIANT(to_codes64),    VARIANT(from_codes32),  VARIANT(from_codes64),
    VARIANT(instructions),
};

#undef VARIANT
#undef TARGET
#undef LANES
#undef BAND
