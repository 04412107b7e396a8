"""A QR decomposition from portable operators. It replaces LAPACK's, for `torch.nn.init.orthogonal_`."""

import torch


def decompose_qr(matrix: torch.Tensor, mode: str = "reduced") -> tuple[torch.Tensor, torch.Tensor]:
    """Householder's method in double precision, with the interface and signs of `torch.linalg.qr`."""
    is_floating = matrix.is_floating_point() or matrix.is_complex()
    if matrix.dim() < 2 or not is_floating or mode not in ("reduced", "complete", "r"):
        raise RuntimeError(
            "linalg.qr needs floating-point matrices and mode 'reduced', 'complete' or 'r', "
            f"got dtype {matrix.dtype}, shape {tuple(matrix.shape)} and mode {mode!r}"
        )
    *batch_shape, row_count, column_count = matrix.shape
    dtype = torch.promote_types(matrix.dtype, torch.float64)
    r = matrix.to(dtype, copy=True, memory_format=torch.contiguous_format)
    reflections = []
    for index in range(min(row_count, column_count)):
        vector, scale = _create_reflection(r[..., index:, index : index + 1])
        _apply_reflection(r[..., index:, index:], vector, scale.conj())
        reflections.append((index, vector, scale))

    inner_size = row_count if mode == "complete" else len(reflections)
    r = r[..., :inner_size, :].triu().to(matrix.dtype)
    if mode == "r":
        return matrix.new_empty(0), r
    q = torch.eye(row_count, inner_size, dtype=dtype).repeat(*batch_shape, 1, 1)
    for index, vector, scale in reversed(reflections):
        _apply_reflection(q[..., index:, index:], vector, scale)
    return q.to(matrix.dtype), r


def _create_reflection(column: torch.Tensor) -> tuple[torch.Tensor, torch.Tensor]:
    """Return v and s such that the adjoint of I - s v v^H maps `column` to a real multiple of e1."""
    head = column[..., :1, :]
    diagonal = -torch.linalg.vector_norm(column, dim=-2, keepdim=True).copysign(head.real)
    is_reduced = (column[..., 1:, :] == 0).all(-2, keepdim=True) & (head == head.real)
    vector = column / torch.where(is_reduced, 1, head - diagonal)
    vector[..., 0, :] = 1
    return vector, torch.where(is_reduced, 0, (diagonal - head) / diagonal)


def _apply_reflection(block: torch.Tensor, vector: torch.Tensor, scale: torch.Tensor) -> None:
    block.addcmul_(scale * vector, vector.mH @ block, value=-1)
