# Columnar blocks and key runs

Figures follow.
