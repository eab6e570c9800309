const { configs } = require("@eslint/js");

// The type checker reports undefined names, and knows the globals of Node.js.
module.exports = [configs.recommended, { rules: { "no-undef": "off" } }];
