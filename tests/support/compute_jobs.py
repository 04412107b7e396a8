"""Jobs of unmodified modules and of a language model."""

from msgspec.structs import replace

from livestage.protocol.job import JobConfig
from tests.compute.composed import create_job
from tests.compute.modules import Unmodified

MODULE_CLASSES = [
    *("Residual", "SkipConnections", "Branching", "EarlyExit", "CustomFunction", "Checkpointed"),
    *("NumpyConstants", "Permuted", "SharedConstant", "StructuredResults", "Recurrent", "Normalized"),
    "ParameterViews",
]
LANGUAGE_JOB = JobConfig(name="test", model="tests.compute.pretrained:LanguageModel", stage_count=4)


def create_named_job(module_class="Residual", split_points=("blocks.1", "blocks.3")):
    return replace(create_job(Unmodified, module_class=module_class), split_points=split_points)
