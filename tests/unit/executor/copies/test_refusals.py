"""What cannot be copied is refused by its name, and `import_on_workers` is the way out."""

import sys

import pytest

import tailrace
from tailrace.campaign.recipe_modules import OpenRecipe, pack_recipe
from tests.unit.executor.copies.cases import HEAD, UNCOPYABLE
from tests.unit.executor.copies.travel import on_a_worker, script, sent

SOLVER = HEAD + UNCOPYABLE["LU"]


@pytest.mark.parametrize("name", UNCOPYABLE)
def test_a_refusal_names_the_variable_and_its_way_out_works(module, name):
    own = module(HEAD + UNCOPYABLE[name])
    own.f(7)
    for f in own.f, lambda x: own.f(x):
        with pytest.raises(TypeError, match=rf"own\.{name} cannot be copied.*import_on_workers\(own\)"):
            sent(f)
    tailrace.import_on_workers(own)
    assert on_a_worker(sent(own.f))(3) == on_a_worker(sent(lambda x: own.f(x)))(3) == own.f(3)


def test_a_scripts_variable_and_an_enclosing_one_are_named_too(module):
    factors = module(SOLVER).LU
    for f in lambda: factors, script("def f(): return factors", factors=factors)["f"]:
        with pytest.raises(TypeError, match=r": factors cannot be copied.*Make it inside the function"):
            sent(f)


def test_a_computed_name_of_what_cannot_be_copied_is_an_error_and_no_default(module):
    own = module(SOLVER)
    with pytest.raises(RuntimeError, match=r"own\.LU cannot be copied.*import_on_workers"):
        on_a_worker(sent(lambda name: getattr(own, name, None)))("LU")


def test_the_workers_own_import_has_none_of_the_analysts_changes(module):
    own = module("G = 5\ndef f(): return G")
    own.G = 2
    tailrace.import_on_workers(own)
    assert on_a_worker(sent(own.f))() == 5


def test_an_object_that_was_taken_out_of_such_a_module_is_the_workers_own(module):
    tailrace.import_on_workers(module(SOLVER))
    f = script("from own import LU, np\ndef f(x): return LU.solve(np.full(1, x))")["f"]
    assert on_a_worker(sent(f))(3.0) == 1.5


def test_such_a_module_does_not_import_a_calls_partial_copies(module):
    config = module("A, B = 1, 2", "config")
    tailrace.import_on_workers(own := module("from config import B\ndef f(): return B"))
    pickled = sent(lambda: config.A + own.f())
    del sys.modules["config"]
    assert on_a_worker(pickled)() == 3


def test_a_recipe_may_ask_for_it_in_its_own_text(module):
    own = module(SOLVER)

    def analyses(send):
        tailrace.import_on_workers(own)
        return send(own.f)

    assert on_a_worker(OpenRecipe(pack_recipe(analyses)).run(sent))(3) == 1.5


def test_asking_for_it_too_late_is_an_error(module):
    modules = [module("G = 5")]
    recipe = OpenRecipe(pack_recipe(lambda _: [*map(tailrace.import_on_workers, modules)]))
    with pytest.raises(ValueError, match="at the top of the file"):
        recipe.run(None)


@pytest.mark.parametrize(
    ("given", "words"), [("own", "takes a module"), (sys.modules["__main__"], "cannot import __main__")]
)
def test_it_takes_only_what_can_be_imported(given, words):
    with pytest.raises((TypeError, ValueError), match=words):
        tailrace.import_on_workers(given)
