"""A black-box audit of the promises. See scripts/checks/audit_promises.py."""
