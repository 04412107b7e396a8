"""Training runs of many kinds of layers, optimizers and initializers, for comparison between CPUs.

`python -m tests.numerics.workloads CORE_COUNT` prints each run's digest, and the fingerprint, as JSON.
"""

import json
import sys
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import torch
import xxhash
from torch import Tensor, distributions, nn
from torch.nn import functional

from livestage.compute.numerics import activate_profile, compute_fingerprint
from tests.numerics.codec_reference import compute_native_digest


class Attention(nn.Module):
    def __init__(self, **options: object) -> None:
        super().__init__()
        self.projection = nn.Linear(24, 72)
        self.options = options

    def forward(self, inputs: Tensor) -> Tensor:
        return functional.scaled_dot_product_attention(*self.projection(inputs).chunk(3, -1), **self.options)


class Lookup(nn.Module):
    def __init__(self, embedding: nn.Module) -> None:
        super().__init__()
        self.embedding = embedding

    def forward(self, inputs: Tensor) -> Tensor:
        return self.embedding((inputs.abs() * 10).long() % 20)


class Elementwise(nn.Module):
    def __init__(self, dtype: torch.dtype) -> None:
        super().__init__()
        self.dtype = dtype

    def forward(self, inputs: Tensor) -> Tensor:
        names = (
            "acos asin atan cos erf erfc erfinv exp expm1 log log10 log1p log2 logit rsqrt sin sqrt tan tanh"
        )
        values = inputs.to(self.dtype).sigmoid() * 0.9 + 0.05
        return torch.stack([getattr(torch, name)(values) for name in names.split()]).float()


class VectorProducts(nn.Module):
    def forward(self, inputs: Tensor) -> Tensor:
        scaled = torch.addmm(inputs, inputs, inputs.T, beta=0.3, alpha=1.7)
        batched = torch.baddbmm(scaled, inputs.expand(2, -1, -1), scaled.expand(2, -1, -1), alpha=0.1)
        return batched + scaled @ inputs[0] + inputs[1] @ scaled + inputs.flatten().dot(scaled.flatten())


class FrozenEncoder(nn.Module):
    """Evaluation mode without gradients selects PyTorch's fused inference kernels."""

    def __init__(self) -> None:
        super().__init__()
        self.layer = nn.TransformerEncoderLayer(32, 4, 48, batch_first=True).eval()

    def forward(self, inputs: Tensor) -> Tensor:
        with torch.no_grad():
            features = self.layer(inputs) + self.layer.self_attn(inputs, inputs, inputs)[0]
        return inputs * features


class PackedLstm(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.lstm = nn.LSTM(9, 20)

    def forward(self, inputs: Tensor) -> Tensor:
        packed = nn.utils.rnn.pack_padded_sequence(inputs, [2, 5, 4], enforce_sorted=False)
        return nn.utils.rnn.pad_packed_sequence(self.lstm(packed)[0])[0]


class Likelihoods(nn.Module):
    def forward(self, inputs: Tensor) -> Tensor:
        scale = functional.softplus(inputs)
        families = [
            distributions.Normal(inputs, scale),
            distributions.StudentT(3 + scale, inputs, scale),
            distributions.NegativeBinomial(1 + scale, logits=inputs),
            distributions.Gamma(scale, scale),
            distributions.Beta(1 + scale, 2 + scale),
            distributions.Binomial(9, logits=inputs),
            distributions.Categorical(logits=inputs),
        ]
        return sum(f.log_prob(f.rsample() if f.has_rsample else f.sample()) for f in families)


class Selection(nn.Module):
    def forward(self, inputs: Tensor) -> Tensor:
        rows = inputs[torch.randperm(len(inputs))]
        indices = torch.empty(len(inputs), dtype=torch.long).random_(8)
        mask = functional.one_hot((indices << 1) >> 1, inputs.shape[1]).bool()
        torch._assert_async(~mask.all())
        return torch.cdist(torch.native_dropout(rows, 0.1, True)[0].masked_fill(mask, 1), inputs + 1)


class FourierTransforms(nn.Module):
    def forward(self, inputs: Tensor) -> Tensor:
        spectrum = torch.fft.rfft2(inputs, norm="ortho")
        return torch.fft.irfft2(spectrum * spectrum.flip(0).conj()) + torch.fft.fft(inputs).abs()


def chain(*factories: Callable[[], nn.Module]) -> Callable[[], nn.Module]:
    return lambda: nn.Sequential(*(factory() for factory in factories))


LAYERS: dict[str, tuple[Callable[[], nn.Module], tuple[int, ...]]] = {
    "linear": (chain(partial(nn.Linear, 130, 260), nn.GELU, partial(nn.Linear, 260, 7)), (70, 130)),
    "linear with few tokens": (partial(nn.Linear, 150, 170), (9, 150)),
    "vector products": (VectorProducts, (37, 37)),
    "conv1d": (partial(nn.Conv1d, 6, 10, 5, padding=2), (17, 6, 33)),
    "conv1d dilated": (partial(nn.Conv1d, 6, 6, 3, dilation=2, groups=3), (3, 6, 33)),
    "conv2d": (
        chain(partial(nn.Conv2d, 3, 8, 3), partial(nn.BatchNorm2d, 8), nn.ReLU, partial(nn.MaxPool2d, 2)),
        (17, 3, 10, 10),
    ),
    "conv2d depthwise": (partial(nn.Conv2d, 11, 11, 3, padding=1, groups=11), (3, 11, 6, 7)),
    "conv3d": (partial(nn.Conv3d, 2, 4, 2), (2, 2, 5, 5, 5)),
    "transposed conv2d": (partial(nn.ConvTranspose2d, 4, 3, 3, stride=2), (2, 4, 7, 7)),
    "lstm": (partial(nn.LSTM, 9, 20, num_layers=2, dropout=0.2, bidirectional=True), (5, 3, 9)),
    "gru": (partial(nn.GRU, 9, 20), (5, 3, 9)),
    "gru with rows first": (partial(nn.GRU, 9, 20, batch_first=True), (3, 5, 9)),
    "fourier transforms": (FourierTransforms, (3, 67, 96)),
    "renormalized embedding": (lambda: Lookup(nn.Embedding(20, 37, max_norm=1.0)), (6, 9)),
    "rnn": (partial(nn.RNN, 9, 20), (5, 3, 9)),
    "transformer": (partial(nn.TransformerEncoderLayer, 32, 4, 48), (11, 3, 32)),
    "fused attention": (partial(Attention, is_causal=True), (2, 2, 41, 24)),
    "attention with dropout": (partial(Attention, dropout_p=0.1), (2, 2, 19, 24)),
    "normalization": (
        chain(partial(nn.GroupNorm, 2, 6), partial(nn.RMSNorm, 37), partial(nn.InstanceNorm1d, 6)),
        (3, 6, 37),
    ),
    "activations": (
        chain(nn.SiLU, nn.Mish, nn.ELU, nn.Softplus, nn.PReLU, nn.LogSigmoid, partial(nn.LogSoftmax, -1)),
        (5, 37),
    ),
    "weight norm": (lambda: nn.utils.parametrizations.weight_norm(nn.Linear(37, 20)), (5, 37)),
    "spectral norm": (lambda: nn.utils.parametrizations.spectral_norm(nn.Linear(37, 20)), (5, 37)),
    "embedding": (lambda: Lookup(nn.Embedding(20, 37)), (6, 9)),
    "sparse embedding": (lambda: Lookup(nn.Embedding(20, 37, sparse=True)), (6, 9)),
    "frozen encoder": (FrozenEncoder, (3, 11, 32)),
    "packed lstm": (PackedLstm, (5, 3, 9)),
    "likelihoods": (Likelihoods, (37,)),
    "selection": (Selection, (30, 11)),
    "resampling 3d": (
        chain(
            partial(nn.ReflectionPad3d, 1),
            partial(nn.ReplicationPad3d, 1),
            partial(nn.Upsample, scale_factor=1.5),
        ),
        (1, 2, 3, 3, 3),
    ),
    "elementwise float32": (partial(Elementwise, torch.float32), (301,)),
    "elementwise float64": (partial(Elementwise, torch.float64), (301,)),
}

OPTIMIZERS: dict[str, Callable[[Iterable[Tensor]], torch.optim.Optimizer]] = {
    **{
        name: getattr(torch.optim, name)
        for name in "Adadelta Adafactor Adagrad Adam Adamax AdamW ASGD NAdam RAdam RMSprop Rprop".split()  # noqa: SIM905
    },
    **{
        f"fused {name}": partial(getattr(torch.optim, name), fused=True)
        for name in ("Adagrad", "Adam", "AdamW")
    },
    "foreach Adam": partial(torch.optim.Adam, foreach=True, amsgrad=True),
    "SGD": partial(torch.optim.SGD, momentum=0.9, nesterov=True),
    "fused SGD": partial(torch.optim.SGD, momentum=0.9, fused=True),
}

INITIALIZERS: dict[str, Callable[[Tensor], Tensor]] = {
    "normal": nn.init.normal_,
    "truncated normal": nn.init.trunc_normal_,
    "kaiming uniform": nn.init.kaiming_uniform_,
    "orthogonal": nn.init.orthogonal_,
    "exponential": Tensor.exponential_,
    "bernoulli": Tensor.bernoulli_,
    "log normal": Tensor.log_normal_,
}


def run_layer(create_layer: Callable[[], nn.Module], shape: tuple[int, ...]) -> list[Tensor]:
    layer = create_layer()
    inputs = torch.randn(shape, requires_grad=True)
    outputs = layer(inputs)
    outputs = outputs[0] if isinstance(outputs, tuple) else outputs
    functional.huber_loss(outputs, torch.randn_like(outputs)).backward()
    return [outputs, inputs.grad, *(parameter.grad for parameter in layer.parameters()), *layer.buffers()]


def run_optimizer(create_optimizer: Callable[[Iterable[Tensor]], torch.optim.Optimizer]) -> list[Tensor]:
    parameter = nn.Parameter(torch.randn(23, 29) * 1e-3)
    optimizer = create_optimizer([parameter])
    for _ in range(3):
        parameter.grad = torch.randn_like(parameter)
        nn.utils.clip_grad_norm_(parameter, 1.0)
        optimizer.step()
    return [parameter]


def run_sparse_optimizer(
    create_optimizer: Callable[[Iterable[Tensor]], torch.optim.Optimizer],
) -> list[Tensor]:
    embedding = nn.Embedding(20, 37, sparse=True)
    optimizer = create_optimizer(embedding.parameters())
    for _ in range(3):
        embedding(torch.randint(20, (30,))).square().sum().backward()
        embedding.weight.grad = embedding.weight.grad.coalesce().div_(3)
        optimizer.step()
    return [embedding.weight]


def run_initializer(initialize: Callable[[Tensor], Tensor]) -> list[Tensor]:
    return [initialize(torch.empty(shape)) for shape in ((3, 4), (37, 21))]


WORKLOADS: dict[str, Callable[[], list[Tensor]]] = {
    **{name: partial(run_layer, *arguments) for name, arguments in LAYERS.items()},
    **{name: partial(run_optimizer, factory) for name, factory in OPTIMIZERS.items()},
    **{
        f"sparse {name}": partial(run_sparse_optimizer, getattr(torch.optim, name))
        for name in ("Adagrad", "SGD", "SparseAdam")
    },
    **{name: partial(run_initializer, function) for name, function in INITIALIZERS.items()},
}


def run_workload(name: str) -> list[Tensor]:
    torch.manual_seed(0)
    return [tensor.detach().to_dense() for tensor in WORKLOADS[name]() if tensor is not None]


def compute_digests() -> dict[str, str]:
    return {
        name: xxhash.xxh3_64_hexdigest(b"".join(tensor.numpy().tobytes() for tensor in run_workload(name)))
        for name in WORKLOADS
    } | {"gradient codec": compute_native_digest()}


if __name__ == "__main__":
    activate_profile(int(sys.argv[1]))
    with ThreadPoolExecutor(1) as executor:  # A worker computes on a thread other than the main one.
        digests = executor.submit(compute_digests).result()
    print(json.dumps({"fingerprint": compute_fingerprint(), "workloads": digests}))
