"""Sends a request to the coordinators in turn, until the active one answers."""

import json
import re
import ssl
import threading
import time
from collections.abc import Mapping, Sequence
from concurrent.futures import Future, wait
from datetime import timedelta
from functools import partial
from http import HTTPStatus
from typing import TypeVar

import urllib3
from pydantic import BaseModel, HttpUrl, TypeAdapter, ValidationError

from stagewrite.errors import (
    AuthenticationError,
    InvalidInputError,
    OutcomeUnknownError,
    StagewriteError,
    create_error,
)
from stagewrite.responses import Failure

_INITIAL_REQUEST_TIMEOUT_SECONDS = 3.0
_MAXIMUM_REQUEST_TIMEOUT_SECONDS = 60.0
_FIRST_CONTACT_TIMEOUT_SECONDS = 10.0
_RETRY_DELAY_SECONDS = 0.1

_ResponseT = TypeVar("_ResponseT", bound=BaseModel)


class Transport:
    """The connections to one cluster. Thread-safe."""

    def __init__(
        self,
        endpoints: Sequence[str],
        token: str,
        tls_ca: str | None,
        failover_timeout: timedelta,
    ) -> None:
        self._endpoints = [_parse_endpoint(text) for text in endpoints if text.strip()]
        if not self._endpoints:
            raise InvalidInputError(
                "No coordinator is configured: "
                "pass coordinators or set STAGEWRITE_COORDINATORS"
            )
        if not re.fullmatch("[!-~]+", token):
            raise InvalidInputError(
                "token or STAGEWRITE_TOKEN must be set to "
                "printable ASCII characters without spaces"
            )
        try:
            tls_context = ssl.create_default_context(cafile=tls_ca)
        except OSError as error:
            raise InvalidInputError(
                f"tls_ca={tls_ca!r} is not a readable PEM file: {error}"
            ) from error
        self._pool = urllib3.PoolManager(
            headers={
                "Authorization": f"Bearer {token}",
                "Content-Type": "application/json",
            },
            ssl_context=tls_context,
            retries=False,
            maxsize=32,
        )
        self._failover_timeout_seconds = failover_timeout.total_seconds()
        self._active_index = 0
        self._has_reached_coordinator = False

    def call_operation(
        self,
        operation: str,
        request: Mapping[str, object],
        response_type: type[_ResponseT],
        job_id: str | None = None,
        processing_timeout_seconds: float = 0,
    ) -> _ResponseT:
        """Return the response. An outage leaves the outcome of `job_id` unknown."""
        body = json.dumps(request).encode()
        start_time = time.monotonic()
        timeout_seconds = _INITIAL_REQUEST_TIMEOUT_SECONDS
        while True:
            errors: dict[str, Exception] = {}
            first_index = self._active_index
            for offset in range(len(self._endpoints)):
                index = (first_index + offset) % len(self._endpoints)
                endpoint = self._endpoints[index]
                try:
                    response = self._send_request(
                        endpoint,
                        operation,
                        body,
                        timeout_seconds,
                        processing_timeout_seconds,
                    )
                except urllib3.exceptions.HTTPError as error:
                    errors[endpoint] = error
                    continue
                self._has_reached_coordinator = True
                if response.status >= HTTPStatus.BAD_GATEWAY:
                    errors[endpoint] = _decode_error(endpoint, response)
                    continue
                self._active_index = index
                return _decode_response(endpoint, response, response_type)
            self._check_retry(errors, time.monotonic() - start_time, job_id)
            timeout_seconds = _extend_timeout(timeout_seconds, list(errors.values()))
            time.sleep(_RETRY_DELAY_SECONDS)

    def _send_request(
        self,
        endpoint: str,
        operation: str,
        body: bytes,
        timeout_seconds: float,
        processing_timeout_seconds: float,
    ) -> urllib3.BaseHTTPResponse:
        """Wait beyond `timeout_seconds` only while `endpoint` answers other requests."""
        send_post = partial(
            self._pool.request,
            "POST",
            f"{endpoint}/api/v2/{operation}",
            body=body,
            timeout=urllib3.Timeout(
                connect=timeout_seconds,
                read=timeout_seconds + processing_timeout_seconds,
            ),
            redirect=False,
        )
        if not processing_timeout_seconds:
            return send_post()
        future: Future[urllib3.BaseHTTPResponse] = Future()

        def complete_future() -> None:
            try:
                future.set_result(send_post())
            except Exception as error:  # noqa: BLE001 - The caller raises it.
                future.set_exception(error)

        # A daemon, so that an abandoned request does not delay the program's exit.
        threading.Thread(target=complete_future, daemon=True).start()
        while not wait([future], timeout_seconds).done:
            try:
                self._pool.request(
                    "GET",
                    f"{endpoint}/_admin/health",
                    timeout=timeout_seconds,
                    redirect=False,
                )
            except urllib3.exceptions.HTTPError:
                if not future.done():
                    raise
        return future.result()

    def _check_retry(
        self,
        errors: Mapping[str, Exception],
        elapsed_seconds: float,
        job_id: str | None,
    ) -> None:
        """Raise an error unless the coordinators should be tried again."""
        causes = "; ".join(f"{endpoint}: {error}" for endpoint, error in errors.items())
        timeout_seconds = self._failover_timeout_seconds
        if not self._has_reached_coordinator:
            timeout_seconds = min(timeout_seconds, _FIRST_CONTACT_TIMEOUT_SECONDS)
            if all(map(_is_certificate_error, errors.values())):
                raise InvalidInputError(
                    "No coordinator has a trusted certificate; "
                    f"check tls_ca or STAGEWRITE_TLS_CA ({causes})"
                )
        if elapsed_seconds < timeout_seconds:
            return
        message = f"No coordinator is available ({causes})"
        if job_id is None:
            raise StagewriteError(message)
        raise OutcomeUnknownError(
            f"{message}. The job may still commit. "
            f"To resolve it, repeat this call with job_id={job_id!r}"
        )


def _parse_endpoint(text: str) -> str:
    try:
        return str(TypeAdapter(HttpUrl).validate_python(text.strip())).rstrip("/")
    except ValidationError as error:
        raise InvalidInputError(
            f"coordinators contains {text!r}; expected a URL such as http://host:8100"
        ) from error


def _is_certificate_error(error: Exception) -> bool:
    return any(isinstance(cause, ssl.SSLCertVerificationError) for cause in error.args)


def _extend_timeout(timeout_seconds: float, errors: Sequence[Exception]) -> float:
    """Return the next request timeout: a slow network looks like a paused process."""
    # Not isinstance: a refused connection is a subclass of ConnectTimeoutError.
    error_types = {type(error) for error in errors}
    if error_types.isdisjoint(
        (urllib3.exceptions.ConnectTimeoutError, urllib3.exceptions.ReadTimeoutError)
    ):
        return timeout_seconds
    # If a standby answered, a long wait for the other would outlast the takeover.
    has_response = any(isinstance(error, StagewriteError) for error in errors)
    factor = 1.1 if has_response else 1.5
    return min(timeout_seconds * factor, _MAXIMUM_REQUEST_TIMEOUT_SECONDS)


def _decode_response(
    endpoint: str, response: urllib3.BaseHTTPResponse, response_type: type[_ResponseT]
) -> _ResponseT:
    if response.status != HTTPStatus.OK:
        raise _decode_error(endpoint, response)
    try:
        return response_type.model_validate_json(response.data)
    except ValidationError as error:
        raise StagewriteError(
            f"The response of {endpoint} is not a {response_type.__name__}; "
            "check that it is a coordinator of this release or a later one"
        ) from error


def _decode_error(endpoint: str, response: urllib3.BaseHTTPResponse) -> StagewriteError:
    try:
        failure = Failure.model_validate_json(response.data)
    except ValidationError:
        return StagewriteError(
            f"{endpoint} answered {response.status} {response.reason}; "
            "check that it is a coordinator"
        )
    if response.status == HTTPStatus.UNAUTHORIZED:
        return AuthenticationError(failure.message)
    return create_error(failure.code, failure.message, failure.is_plan_outdated)
