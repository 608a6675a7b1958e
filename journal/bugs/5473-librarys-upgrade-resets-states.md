# 5473: A new release of a library resets a state that uses its decorator or its type in an annotation

State: fixed. Harm: lost. Found by the tester `recipes`, a model.

## How it showed

The recipe asks for the host's name, so its definition is judged by values alone. With NumPy 2.2 in the first batch job and 2.4 in the second, a state whose dataclass has a field of `npt.NDArray[np.float64]` starts afresh, "since its definition has changed". K7 says that library versions do not count. In the case, a library gains a comment above a decorator and spells a type anew, and both states start afresh. Its control passes. All three go on in b4ebbfcf. A function under `@np.errstate` is reset too, but also in b4ebbfcf. Without the host's name, the states survive NumPy's upgrade.

## Cause

By reading: `details.of_library_function` counts a wrapper's line in the library's file, and `details.of_class` the `repr` of each annotation.

## Fix

The fix of 5267 had caused this. A library's decorator counts by its name again, and any other function that a library makes by its text, and not by its line. An annotation counts only if it is a class or a string, or by its `Annotated` extras.

## Test

`test_a_librarys_lambdas_are_told_apart_and_its_new_release_changes_nothing` in `tests/unit/campaign/test_identity.py`.

## Cost

An edit from `list[int]` to `list[float]` in an annotation is not noticed. In a recipe that is judged by its values, a new release that rewrites such a lambda resets the state.
