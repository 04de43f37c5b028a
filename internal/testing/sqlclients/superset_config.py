"""Configures a temporary Superset on loopback, without telemetry and without a login page."""

import os
import secrets

import flask
import flask_login

SCARF_ANALYTICS = False
SECRET_KEY = secrets.token_hex()
SQLALCHEMY_DATABASE_URI = f"sqlite:///{os.environ['SUPERSET_HOME']}/superset.db?check_same_thread=false"
SQLALCHEMY_ENGINE_OPTIONS = {"isolation_level": "AUTOCOMMIT"}  # SQL Lab writes in two sessions, and SQLite has one lock.
WTF_CSRF_ENABLED = False
TALISMAN_ENABLED = False


def add_automatic_login(app: flask.Flask) -> None:
    def log_in() -> None:
        flask_login.login_user(app.appbuilder.sm.find_user("admin"))

    app.before_request_funcs.setdefault(None, []).insert(0, log_in)


FLASK_APP_MUTATOR = add_automatic_login
