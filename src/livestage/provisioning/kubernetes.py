"""Reads from the Kubernetes API whether the node of this process's pod is cordoned or tainted."""

import ssl
from pathlib import Path

import aiohttp
import msgspec
from msgspec import Struct

from livestage.protocol.errors import LivestageError

REQUEST_TIMEOUT_S = 10.0


class _Taint(Struct):
    key: str
    effect: str
    value: str = ""


class _Toleration(Struct):
    key: str = ""
    effect: str = ""
    value: str = ""
    operator: str = "Equal"

    def matches_taint(self, taint: _Taint) -> bool:
        has_value = self.operator == "Exists" or self.value == taint.value
        return self.key in ("", taint.key) and self.effect in ("", taint.effect) and has_value


class _Spec(Struct, rename="camel"):
    """The fields of both a node and a pod."""

    node_name: str = ""
    tolerations: tuple[_Toleration, ...] = ()
    unschedulable: bool = False
    taints: tuple[_Taint, ...] = ()


class _Resource(Struct):
    spec: _Spec


class KubernetesNode:
    def __init__(self, api_address: str, pod_name: str, account_directory: Path) -> None:
        self._url = f"https://{api_address}/api/v1"
        self._pod_name = pod_name
        self._directory = account_directory

    async def is_unavailable(self) -> bool:
        """Return whether the node is cordoned, or has a taint that would keep the pod off it."""
        try:
            namespace = (self._directory / "namespace").read_text().strip()
            pod = await self._read_spec(f"namespaces/{namespace}/pods/{self._pod_name}")
            node = await self._read_spec(f"nodes/{pod.node_name}")
        except (OSError, aiohttp.ClientError, msgspec.DecodeError) as error:
            raise LivestageError(
                f"cannot read pod {self._pod_name!r} and its node from {self._url}: {str(error) or 'timeout'}"
            ) from None
        return node.unschedulable or any(
            taint.effect != "PreferNoSchedule"
            and not any(item.matches_taint(taint) for item in pod.tolerations)
            for taint in node.taints
        )

    async def _read_spec(self, path: str) -> _Spec:
        # The kubelet rotates both files.
        context = ssl.create_default_context(cafile=self._directory / "ca.crt")
        headers = {"Authorization": f"Bearer {(self._directory / 'token').read_text().strip()}"}
        async with (
            aiohttp.ClientSession(
                timeout=aiohttp.ClientTimeout(REQUEST_TIMEOUT_S), raise_for_status=True
            ) as session,
            session.get(
                f"{self._url}/{path}", headers=headers, ssl=context, allow_redirects=False
            ) as response,
        ):
            return msgspec.json.decode(await response.read(), type=_Resource).spec
