/* The loops for one instruction set: LANES floats in a register, and registers for 3 * BAND sums. */

#define RATE VARIANT(rate32)
#define SURVEY VARIANT(survey32)
#define REAL float
#define KEY int32_t
#define KEY_MAX INT32_MAX
#include "rate.h"
#include "survey.h"
#undef RATE
#undef SURVEY
#undef REAL
#undef KEY
#undef KEY_MAX

#define RATE VARIANT(rate64)
#define SURVEY VARIANT(survey64)
#define REAL double
#define KEY int64_t
#define KEY_MAX INT64_MAX
#include "rate.h"
#include "survey.h"
#undef RATE
#undef SURVEY
#undef REAL
#undef KEY
#undef KEY_MAX

#include "basis.h"
#include "moments.h"

static const Loops VARIANT(loops) = {
    VARIANT(rate32), VARIANT(rate64), VARIANT(survey32), VARIANT(survey64), VARIANT(moments),
    VARIANT(overlaps), VARIANT(turn),
};

#undef VARIANT
#undef TARGET
#undef LANES
#undef BAND
