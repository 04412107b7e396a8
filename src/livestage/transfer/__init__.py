"""Chunked, paced, resumable copy, shared by migration, export and recovery."""
