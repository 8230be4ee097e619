"""A black-box audit of the promises. See scripts/audit_promises.py."""
