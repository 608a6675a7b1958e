/* The loops for one instruction set: LANES floats in a register, and registers for 3 * BAND sums. */

#define SURVEY VARIANT(survey32)
#define REAL float
#define KEY int32_t
#define KEY_MAX INT32_MAX
#include "survey.h"

#define SURVEY VARIANT(survey64)
#define REAL double
#define KEY int64_t
#define KEY_MAX INT64_MAX
#include "survey.h"

#include "moments.h"

static const Loops VARIANT(loops) = {VARIANT(survey32), VARIANT(survey64), VARIANT(moments)};

#undef VARIANT
#undef TARGET
#undef LANES
#undef BAND
