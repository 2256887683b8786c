"""Uploads that no honest device sends, to show that the service refuses them."""

from onesum._native import prepare_oversized_upload

__all__ = ["prepare_oversized_upload"]
